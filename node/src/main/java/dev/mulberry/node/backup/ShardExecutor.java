package dev.mulberry.node.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Runs one task for each shard, perhaps on several threads. */
public interface ShardExecutor {
    ShardExecutor SEQUENTIAL = new ShardExecutor() {
        @Override
        public <T> List<T> runTasks(int shardCount, Task<T> task) throws IOException {
            List<T> results = new ArrayList<>();
            for (int shard = 0; shard < shardCount; shard++) {
                results.add(task.run(shard));
            }
            return results;
        }
    };

    /** The work of one shard. */
    interface Task<T> {
        T run(int shard) throws IOException;
    }

    /** Returns the results in shard order, or throws a task's failure. No task runs afterwards. */
    <T> List<T> runTasks(int shardCount, Task<T> task) throws IOException;
}
