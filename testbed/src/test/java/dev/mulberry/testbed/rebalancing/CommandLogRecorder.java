package dev.mulberry.testbed.rebalancing;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a workload at three sites in virtual time, and writes the command logs of site a for
 * {@link CommandLogBenchmark}. Arguments: {@code WORKLOAD ORDERS_PER_SECOND SECONDS INSTRUMENT_COUNT OUTPUT_FILE
 * [venue-controls]}.
 */
final class CommandLogRecorder {
    private static final long SEED = 1;

    /** An entry of site a. Set-up has negative times. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record LoggedEntry(int timeMillis, int shard, byte[] bytes) {}

    private CommandLogRecorder() {}

    public static void main(String[] arguments) throws IOException {
        Population population =
                Population.create(MAX_SITE_COUNT, Population.DEFAULT_ACCOUNT_COUNT, Integer.parseInt(arguments[3]));
        boolean hasControls = Arrays.asList(arguments).contains("venue-controls");
        CentralOutcome central = new CentralOutcome(new Workload(
                WorkloadKind.valueOf(arguments[0].toUpperCase(Locale.ROOT)),
                Double.parseDouble(arguments[1]),
                Duration.ofSeconds(Long.parseLong(arguments[2])),
                SEED,
                population));
        ReplayTotals totals = new ReplayTotals(central);
        List<LoggedEntry> entries = IntStream.range(0, Protocol.MAX_SHARD_COUNT)
                .parallel()
                .mapToObj(shard ->
                        recordShard(central, totals, shard, hasControls ? new ControlledVenue(population) : null))
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(LoggedEntry::timeMillis))
                .toList();
        System.out.println(ReplayTotals.HEADER + System.lineSeparator() + totals.formatRow());
        try (DataOutputStream output =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(Path.of(arguments[4]))))) {
            output.writeLong(central.requestsByShard.stream()
                    .flatMap(List::stream)
                    .filter(request -> request.timeNanos() >= 0)
                    .count());
            for (LoggedEntry entry : entries) {
                output.writeInt(entry.timeMillis());
                output.writeInt(entry.shard());
                output.writeInt(entry.bytes().length);
                output.write(entry.bytes());
            }
        }
    }

    private static List<LoggedEntry> recordShard(
            CentralOutcome central, ReplayTotals totals, int shard, @Nullable ControlledVenue venue) {
        List<LoggedEntry> entries = new ArrayList<>();
        ShardReplay replay = new ShardReplay(totals, (entry, timeMillis) -> {
            byte[] bytes = new byte[entry.getLength()];
            entry.getBuffer().getBytes(0, bytes);
            entries.add(new LoggedEntry((int) timeMillis, shard, bytes));
        });
        if (venue != null) {
            replay.enableControls(venue, shard);
        }
        replay.run(central.requestsByShard.get(shard), central.durationMillis);
        return entries;
    }
}
