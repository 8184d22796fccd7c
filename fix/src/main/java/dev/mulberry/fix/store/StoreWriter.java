package dev.mulberry.fix.store;

import dev.mulberry.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes transactions durable, off the event loop. One thread appends them to the {@link RedoLog}, with one disk write
 * for all that are waiting. Another applies them to the database a few times a second, each row once however often it
 * changed.
 */
final class StoreWriter implements AutoCloseable {
    private static final long APPLY_INTERVAL_MILLIS = 200;
    private static final int MAX_CLEANUPS_PER_BATCH = 64;

    /**
     * Divides a batch into commits and checkpoints of about 700 KiB, so that the redo log's syncs wait behind smaller
     * writes. It is off because it costs the database thread a fifth more time, and showed no gain on a shared disk.
     * Turn it on if the latency has a peak every 200 ms. See journal/decisions/fix-gateway.md.
     */
    private static final boolean PACED_COMMITS = Boolean.getBoolean("mulberry.fix.pacedCommits");

    private static final int WRITES_PER_COMMIT = 4_000;
    private static final int PACED_CHECKPOINT_PAGE_COUNT = 125;

    /**
     * A batch that has taken this long makes no more partial commits, so that they cannot make the database fall
     * behind.
     */
    private static final long MAX_PACED_NANOS = TimeUnit.MILLISECONDS.toNanos(APPLY_INTERVAL_MILLIS * 2 / 3);

    /** The event loop blocks while the database is this far behind. */
    private static final int MAX_UNAPPLIED_WRITE_COUNT = 500_000;

    /** Below the 30 s after which an order that waits for its sync must no longer be placed. */
    private static final int TASK_TIMEOUT_SECONDS = 25;

    private static final int IDLE = -1;

    private static final String NO_SESSION = "";
    private static final String APPLIED_NUMBER = "applied_transaction";
    private static final String DAMAGE = "redo_log_damage";

    /**
     * Writes that become durable together. {@code durableAction} then runs on the log's thread, in transaction order.
     */
    record Transaction(long number, List<Write> writes, Runnable durableAction) {
        int countPermits() {
            return Math.min(writes.size(), MAX_UNAPPLIED_WRITE_COUNT);
        }
    }

    private record LoggedTransaction(Transaction transaction, long logPosition) {}

    private interface Task {
        void run() throws IOException;
    }

    private final BlockingQueue<Transaction> unlogged = new LinkedBlockingQueue<>();
    private final BlockingQueue<LoggedTransaction> unapplied = new LinkedBlockingQueue<>();
    private final Semaphore writePermits = new Semaphore(MAX_UNAPPLIED_WRITE_COUNT);
    private final ExecutorService logThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("fix-log").factory());
    private final ScheduledExecutorService databaseThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("fix-database").factory());
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    /** How long each thread's current task has run, or {@link #IDLE}. */
    private final AtomicInteger logTaskSeconds = new AtomicInteger(IDLE);

    private final AtomicInteger databaseTaskSeconds = new AtomicInteger(IDLE);
    private final Database database;
    private final RedoLog log;

    /** Owned by the database thread. */
    private final SequencedMap<Object, Write> cleanupsByKey = new LinkedHashMap<>();

    private volatile long appliedNumber;
    private volatile long loggedPosition;
    private volatile long appliedPosition;

    /** Brings {@code database} up to date with the redo log in {@code directory}. The caller closes the database. */
    StoreWriter(Path directory, Database database) throws IOException {
        this.database = database;
        if (PACED_COMMITS) {
            var _ = database.queryRows(
                    row -> row.getInt(1), "PRAGMA wal_autocheckpoint = " + PACED_CHECKPOINT_PAGE_COUNT);
        }
        log = replayLog(directory);
        // An empty transaction, so that the log and the database overlap before any session writes.
        long startNumber = log.getLastReplayedNumber() + 1;
        loggedPosition = log.appendTransaction(startNumber, List.of());
        log.sync();
        commitDatabase(startNumber, loggedPosition);
        var _ = databaseThread.scheduleAtFixedRate(
                () -> runTask(databaseTaskSeconds, this::applyTransactions),
                APPLY_INTERVAL_MILLIS,
                APPLY_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Returns a future for the first failure. Nothing is written after it. */
    CompletableFuture<Throwable> getFailure() {
        return failure;
    }

    /** Returns the number of the last transaction that other connections to the database can read. */
    long getAppliedNumber() {
        return appliedNumber;
    }

    /** Returns the size in the redo log of the transactions that the database lacks. */
    long getUnappliedBytes() {
        return loggedPosition - appliedPosition;
    }

    void submitTransaction(Transaction transaction) {
        writePermits.acquireUninterruptibly(transaction.countPermits());
        unlogged.add(transaction);
        logThread.execute(() -> runTask(logTaskSeconds, this::logTransactions));
    }

    /** Call once a second, on any thread. Time is counted in calls, so a pause of the process is no timeout. */
    void checkDiskTimeout() {
        for (AtomicInteger taskSeconds : List.of(logTaskSeconds, databaseTaskSeconds)) {
            if (taskSeconds.updateAndGet(seconds -> seconds == IDLE ? IDLE : seconds + 1) > TASK_TIMEOUT_SECONDS) {
                recordFailure(
                        new IOException("a write to the data directory has taken over " + TASK_TIMEOUT_SECONDS + " s"));
            }
        }
    }

    /** Leaves the latest transactions in the redo log, as a crash would. */
    @Override
    public void close() throws IOException {
        logThread.close();
        databaseThread.close();
        log.close();
    }

    /** Opening a damaged log removes the evidence, so the database remembers it for later starts. */
    private RedoLog replayLog(Path directory) throws IOException {
        Optional<String> damage = database.readProperty(NO_SESSION, DAMAGE);
        if (damage.isPresent()) {
            throw new CorruptDataException(damage.get());
        }
        Optional<String> storedNumber = database.readProperty(NO_SESSION, APPLIED_NUMBER);
        long number = storedNumber.map(Long::parseLong).orElse(0L);
        RedoLog replayedLog;
        try {
            replayedLog = new RedoLog(directory, number, write -> write.applyTo(database));
        } catch (CorruptDataException e) {
            commitProperty(DAMAGE, String.valueOf(e.getMessage()));
            throw e;
        }
        if (replayedLog.startsAfter(number) && (replayedLog.keepsOverlap() || storedNumber.isEmpty())) {
            replayedLog.close();
            throw new CorruptDataException(
                    "in " + directory + ", sessions.db ends at transaction " + number
                            + " and the redo log starts later, so sessions.db or sessions.db-wal is damaged, missing or an old copy");
        }
        if (replayedLog.startsAfter(number)) {
            // The first sync makes the overlap mandatory, and this start may end right after it.
            commitProperty(APPLIED_NUMBER, Long.toString(replayedLog.getLastReplayedNumber()));
        }
        return replayedLog;
    }

    private void logTransactions() throws IOException {
        List<Transaction> transactions = new ArrayList<>();
        unlogged.drainTo(transactions);
        List<LoggedTransaction> logged = new ArrayList<>();
        for (Transaction transaction : transactions) {
            if (!transaction.writes().isEmpty()) {
                transaction.writes().forEach(Write::serializeRecords);
                logged.add(new LoggedTransaction(
                        transaction, log.appendTransaction(transaction.number(), transaction.writes())));
            }
        }
        loggedPosition = log.getAppendedPosition();
        log.sync();
        transactions.forEach(transaction -> transaction.durableAction().run());
        unapplied.addAll(logged);
    }

    private void applyTransactions() {
        List<LoggedTransaction> batch = new ArrayList<>();
        if (unapplied.drainTo(batch) == 0) {
            if (!cleanupsByKey.isEmpty()) {
                continueCleanups();
                database.commit();
            }
            return;
        }
        MessageBlocks messages = new MessageBlocks(database);
        long startNanos = System.nanoTime();
        int writeCount = 0;
        for (Write write : mergeWrites(batch)) {
            // A crash after such a partial commit replays the whole batch, and every statement can be repeated.
            if (PACED_COMMITS
                    && ++writeCount % WRITES_PER_COMMIT == 0
                    && System.nanoTime() - startNanos < MAX_PACED_NANOS) {
                database.commit();
            }
            if (write.statement() == Statement.PUT_MESSAGE) {
                messages.addMessage(write);
            } else if (write.statement().isCleanup()) {
                cleanupsByKey.put(write.rowKey(), write);
            } else {
                write.applyTo(database);
            }
        }
        messages.insertRemainingBlocks();
        continueCleanups();
        commitDatabase(batch.getLast().transaction().number(), batch.getLast().logPosition());
        batch.forEach(logged -> writePermits.release(logged.transaction().countPermits()));
    }

    /** Returns the last write of each row, in the order of their first writes. */
    private static Collection<Write> mergeWrites(List<LoggedTransaction> batch) {
        Map<Object, Write> writesByRow = LinkedHashMap.newLinkedHashMap(batch.stream()
                .mapToInt(logged -> logged.transaction().writes().size())
                .sum());
        for (LoggedTransaction logged : batch) {
            for (Write write : logged.transaction().writes()) {
                Write superseded = writesByRow.put(write.rowKey(), write);
                if (superseded != null && write.statement() == Statement.DELETE_FILL) {
                    writesByRow.remove(write.rowKey());
                }
            }
        }
        return writesByRow.values();
    }

    /** Runs cleanups in their order until one deletes rows, which bounds what they add to a batch. */
    private void continueCleanups() {
        for (int count = 0; count < MAX_CLEANUPS_PER_BATCH && !cleanupsByKey.isEmpty(); count++) {
            if (cleanupsByKey.firstEntry().getValue().applyTo(database) > 0) {
                return;
            }
            cleanupsByKey.pollFirstEntry();
        }
    }

    private void commitDatabase(long number, long logPosition) {
        commitProperty(APPLIED_NUMBER, Long.toString(number));
        appliedNumber = number;
        appliedPosition = logPosition;
        log.release(logPosition);
    }

    private void commitProperty(String name, String value) {
        new Write(name, Statement.PUT_PROPERTY, List.of(NO_SESSION, name, value)).applyTo(database);
        database.commit();
    }

    private void runTask(AtomicInteger taskSeconds, Task task) {
        taskSeconds.set(0);
        try {
            if (!failure.isDone()) {
                task.run();
            }
        } catch (IOException | RuntimeException | Error e) {
            recordFailure(e);
        } finally {
            taskSeconds.set(IDLE);
        }
    }

    private void recordFailure(Throwable cause) {
        if (failure.complete(cause)) {
            writePermits.release(MAX_UNAPPLIED_WRITE_COUNT);
        }
    }
}
