package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.TradingDayStatus;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.protocol.TradingSchedule.Transition;
import dev.mulberry.server.config.ScheduleFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for the venue's calendar. */
@Command(
        name = "schedule",
        description = "Open and close the venue by a calendar.",
        subcommands = {
            ScheduleCommand.LoadCommand.class,
            ScheduleCommand.ShowCommand.class,
            ScheduleCommand.ClearCommand.class
        })
public final class ScheduleCommand {
    private static final int LISTED_TRANSITION_COUNT = 15;

    private ScheduleCommand() {}

    @Command(name = "load", description = "Replace the schedule. The venue enters its current phase at once.")
    static final class LoadCommand extends ChangeCommand {
        @Parameters(
                paramLabel = "FILE",
                description = "A TOML file with time_zone, pre_open, open, close and holidays.")
        private Path file = Path.of("");

        @Option(names = "--dry-run", description = "Check the file and list its next transitions, without loading it.")
        private boolean dryRun;

        @Override
        protected int runSession(Session session) throws IOException {
            if (!dryRun) {
                return super.runSession(session);
            }
            TradingSchedule schedule = ScheduleFile.readSchedule(file);
            Instant now = Instant.now();
            printTable(tabulateTransitions(schedule, now));
            printNote("This was a dry run: nothing changed. The schedule's phase now is "
                    + schedule.getPhaseAt(now).formatName() + ". It has: " + schedule.formatSummary());
            return ExitCode.OK;
        }

        @Override
        CompletableFuture<String> sendChange(Session session) {
            return new Administration(session).loadSchedule(ScheduleFile.readSchedule(file));
        }

        @Override
        String describeRemedy(List<String> pendingSites) {
            return " It follows its previous schedule until it is reachable; `halt`, `pre-open` and `close` work there with --site.";
        }
    }

    @Command(name = "show", description = "Print the phase, the schedule and its next transitions.")
    static final class ShowCommand extends SessionCommand {
        @Override
        protected int runSession(Session session) {
            TradingDayStatus status = ControlJson.decodeValue(
                    new Administration(session).readSchedule().join(), TradingDayStatus.class);
            printNote(status.summary() + ".");
            if (!status.schedule().isEmpty()) {
                TradingSchedule schedule = TradingSchedule.decodeRows(status.schedule());
                printNote("Schedule: " + schedule.formatSummary());
                printTable(tabulateTransitions(schedule, Instant.EPOCH.plusNanos(status.throughNanos())));
            }
            return ExitCode.OK;
        }
    }

    @Command(name = "clear", description = "Remove the schedule. The venue stays in its current phase.")
    static final class ClearCommand extends ChangeCommand {
        @Override
        CompletableFuture<String> sendChange(Session session) {
            return new Administration(session).clearSchedule();
        }
    }

    private static Table tabulateTransitions(TradingSchedule schedule, Instant afterTime) {
        Table table = new Table("day", "local_time", "utc_time", "phase");
        Stream.iterate(
                        schedule.findNextTransition(afterTime),
                        (Transition previous) -> schedule.findNextTransition(previous.time()))
                .limit(LISTED_TRANSITION_COUNT)
                .forEach(transition -> {
                    ZonedDateTime time = transition.time().atZone(schedule.timeZone());
                    table.addRow(
                            time.getDayOfWeek().getDisplayName(TextStyle.SHORT, Locale.US),
                            DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time),
                            transition.time().toString(),
                            transition.phase().formatName());
                });
        return table;
    }
}
