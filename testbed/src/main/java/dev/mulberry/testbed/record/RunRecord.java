package dev.mulberry.testbed.record;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The input of the checker: a schedule, and the records of some or all of the generators that sent it. */
public record RunRecord(RunDescription description, Schedule schedule, List<GeneratorRecord> generators)
        implements AutoCloseable {

    public List<ResponseLog> getResponseLogs() {
        return generators.stream()
                .flatMap(generator -> generator.responseLogs().stream())
                .toList();
    }

    public Set<Integer> getLostSites() {
        return generators.stream()
                .flatMap(generator -> generator.verification().lostSites().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    public int getShard(int requestIndex) {
        return description.instrumentShards().get(schedule.requests().getInstrument(requestIndex));
    }

    @Override
    public void close() {
        getResponseLogs().forEach(ResponseLog::close);
        schedule.close();
    }
}
