package dev.mulberry.audit.recorder;

import static dev.mulberry.audit.record.Controls.ANY_FIRM;

import dev.mulberry.audit.record.Controls.Restriction;
import dev.mulberry.audit.record.Controls.Restriction.Cause;
import dev.mulberry.audit.record.Incidents;
import dev.mulberry.audit.recorder.SiteCommands.Change;
import dev.mulberry.client.Administration;
import dev.mulberry.protocol.TradingSchedule;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An operator who loads one short trading day after another, and starts a pre-open by hand during each. */
record ScheduleCycle(SiteCommands commands, Incidents incidents) {
    private static final ZoneId TIME_ZONE = ZoneId.of("UTC");
    private static final Duration PHASE_DURATION = Duration.ofSeconds(3);
    private static final Duration TRADING_DURATION = Duration.ofSeconds(15);

    /** How far a site's reference time may be from the recorder's clock. */
    private static final Duration CLOCK_BOUND = Duration.ofMillis(600);

    /** Returns with the venue open, and without a schedule. */
    void runCycles(Duration duration) throws InterruptedException {
        Instant lastStart = Instant.now().plus(duration).minus(TRADING_DURATION);
        Change resume = createChange(administration -> administration.resumeTrading(""));
        while (Instant.now().isBefore(lastStart)) {
            runTradingDay(resume);
        }
        commands.repeatUntilAnswered(createChange(Administration::clearSchedule));
        commands.repeatUntilAnswered(resume);
    }

    private void runTradingDay(Change resume) throws InterruptedException {
        Instant preOpen = Instant.now().plus(PHASE_DURATION).truncatedTo(ChronoUnit.SECONDS);
        Instant open = preOpen.plus(PHASE_DURATION);
        Instant close = open.plus(TRADING_DURATION);
        if (getLocalTime(close).isBefore(getLocalTime(Instant.now()))) {
            sleepUntil(close);
            return;
        }
        TradingSchedule schedule = new TradingSchedule(
                TIME_ZONE,
                EnumSet.allOf(DayOfWeek.class),
                getLocalTime(preOpen),
                getLocalTime(open),
                getLocalTime(close),
                /* cancelPostings= */ commands.random().nextBoolean(),
                Set.of(),
                Map.of());
        // A load outside the hours runs a close too.
        incidents.closeIds().add("the load before " + preOpen);
        incidents.closeIds().add("the scheduled close at " + close);
        Optional<Set<Integer>> sites =
                commands.runChange(createChange(administration -> administration.loadSchedule(schedule)));
        if (sites.isEmpty()) {
            Thread.sleep(CLOCK_BOUND);
            return;
        }
        addRestriction(Cause.CLOSED, sites.get(), Instant.now(), preOpen.minus(CLOCK_BOUND));
        addRestriction(Cause.PRE_OPEN, sites.get(), Instant.now(), open.minus(CLOCK_BOUND));
        sleepUntil(open.plus(PHASE_DURATION));
        new RestrictionCycle(commands, incidents.controls(), Cause.PRE_OPEN, ANY_FIRM, ANY_FIRM)
                .runCycle(createChange(Administration::startPreOpen), resume);
        sleepUntil(close.plus(PHASE_DURATION));
        addRestriction(Cause.CLOSED, sites.get(), close.plus(CLOCK_BOUND), Instant.now());
    }

    private Change createChange(Function<Administration, CompletableFuture<String>> command) {
        return SiteCommands.createOperatorChange(commands.operatorsBySite(), command);
    }

    private void addRestriction(Cause cause, Set<Integer> sites, Instant start, Instant end) {
        incidents
                .controls()
                .restrictions()
                .add(new Restriction(
                        cause,
                        ANY_FIRM,
                        ANY_FIRM,
                        sites,
                        ChronoUnit.NANOS.between(Instant.EPOCH, start),
                        ChronoUnit.NANOS.between(Instant.EPOCH, end)));
    }

    private static LocalTime getLocalTime(Instant time) {
        return LocalTime.ofInstant(time, TIME_ZONE);
    }

    private static void sleepUntil(Instant time) throws InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), time));
    }
}
