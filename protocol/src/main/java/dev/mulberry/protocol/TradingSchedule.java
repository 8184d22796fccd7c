package dev.mulberry.protocol;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The venue's calendar. Dates and times are local to {@code timeZone}, so they follow daylight saving time. The
 * constructor throws {@link IllegalArgumentException} for values that contradict each other.
 *
 * @param preOpen equal to {@code open} for a day without a pre-open
 * @param cancelPostings whether each close cancels all postings
 * @param earlyCloses replaces {@code close} on these dates
 */
public record TradingSchedule(
        ZoneId timeZone,
        Set<DayOfWeek> days,
        LocalTime preOpen,
        LocalTime open,
        LocalTime close,
        boolean cancelPostings,
        Set<LocalDate> holidays,
        Map<LocalDate, LocalTime> earlyCloses) {
    /** The limit of {@link #holidays} and of {@link #earlyCloses}. It keeps a schedule within one control change. */
    public static final int MAX_DATE_COUNT = 1000;

    public static final Set<DayOfWeek> WEEKDAYS =
            Collections.unmodifiableSet(EnumSet.range(DayOfWeek.MONDAY, DayOfWeek.FRIDAY));

    /** The start of {@code phase}. */
    public record Transition(Instant time, TradingPhase phase) {}

    public TradingSchedule {
        days = Collections.unmodifiableSet(new TreeSet<>(days));
        holidays = Collections.unmodifiableSet(new TreeSet<>(holidays));
        earlyCloses = Collections.unmodifiableMap(new TreeMap<>(earlyCloses));
        require(!days.isEmpty(), "days must name at least one day of the week");
        require(!preOpen.isAfter(open), "pre_open " + preOpen + " must not be after open " + open);
        require(
                open.isBefore(close),
                "close " + close + " must be after open " + open + ", on the 24-hour clock of the same day");
        require(
                holidays.size() <= MAX_DATE_COUNT && earlyCloses.size() <= MAX_DATE_COUNT,
                "holidays and early_closes may each have at most " + MAX_DATE_COUNT + " dates");
        for (Map.Entry<LocalDate, LocalTime> earlyClose : earlyCloses.entrySet()) {
            LocalDate date = earlyClose.getKey();
            LocalTime time = earlyClose.getValue();
            require(!holidays.contains(date), date + " is in both holidays and early_closes");
            require(
                    days.contains(date.getDayOfWeek()),
                    "early_closes has " + date + ", a " + date.getDayOfWeek() + ", which is not in days");
            require(
                    time.isAfter(open) && !time.isAfter(close),
                    "the early close " + time + " of " + date + " must be between open " + open + " and close "
                            + close);
        }
    }

    /** Returns a schedule for Monday to Friday without holidays, whose closes keep the postings. */
    public static TradingSchedule ofWeekdays(ZoneId timeZone, LocalTime preOpen, LocalTime open, LocalTime close) {
        return new TradingSchedule(timeZone, WEEKDAYS, preOpen, open, close, false, Set.of(), Map.of());
    }

    /** Reverses {@link #encodeRows}. Throws {@link IllegalArgumentException} for invalid rows. */
    public static TradingSchedule decodeRows(List<List<String>> rows) {
        Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
        Set<LocalDate> holidays = new TreeSet<>();
        Map<LocalDate, LocalTime> earlyCloses = new HashMap<>();
        require(
                !rows.isEmpty() && rows.get(0).size() == 5,
                "the first row must have the time zone, three times and cancel-postings or an empty value");
        List<String> header = rows.get(0);
        require(
                header.get(4).isEmpty() || header.get(4).equals("cancel-postings"),
                "expected 'cancel-postings' or an empty value, not '" + header.get(4) + "'");
        try {
            for (List<String> row : rows.subList(1, rows.size())) {
                String kind = row.isEmpty() ? "" : row.get(0);
                require(row.size() == (kind.equals("early-close") ? 3 : 2), "wrong number of values in row " + row);
                switch (kind) {
                    case "day" -> days.add(DayOfWeek.valueOf(row.get(1)));
                    case "holiday" -> holidays.add(LocalDate.parse(row.get(1)));
                    case "early-close" -> earlyCloses.put(LocalDate.parse(row.get(1)), LocalTime.parse(row.get(2)));
                    default -> throw new IllegalArgumentException("unknown kind of row " + row);
                }
            }
            return new TradingSchedule(
                    ZoneId.of(header.get(0)),
                    days,
                    LocalTime.parse(header.get(1)),
                    LocalTime.parse(header.get(2)),
                    LocalTime.parse(header.get(3)),
                    !header.get(4).isEmpty(),
                    holidays,
                    earlyCloses);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Returns the arguments of the command {@code schedule.load}. The control log stores them too. */
    public List<List<String>> encodeRows() {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of(
                timeZone.getId(),
                preOpen.toString(),
                open.toString(),
                close.toString(),
                cancelPostings ? "cancel-postings" : ""));
        days.forEach(day -> rows.add(List.of("day", day.name())));
        holidays.forEach(date -> rows.add(List.of("holiday", date.toString())));
        earlyCloses.forEach((date, time) -> rows.add(List.of("early-close", date.toString(), time.toString())));
        return rows;
    }

    public TradingPhase getPhaseAt(Instant time) {
        TradingPhase phase = TradingPhase.CLOSED;
        for (Transition transition : listTransitions(LocalDate.ofInstant(time, timeZone))) {
            if (!transition.time().isAfter(time)) {
                phase = transition.phase();
            }
        }
        return phase;
    }

    /** Returns the first transition strictly after {@code time}. */
    public Transition findNextTransition(Instant time) {
        for (LocalDate date = LocalDate.ofInstant(time, timeZone); ; date = date.plusDays(1)) {
            for (Transition transition : listTransitions(date)) {
                if (transition.time().isAfter(time)) {
                    return transition;
                }
            }
        }
    }

    /** Returns the first close strictly after {@code time}. */
    public Instant findNextClose(Instant time) {
        Transition transition = findNextTransition(time);
        return transition.phase() == TradingPhase.CLOSED ? transition.time() : findNextClose(transition.time());
    }

    /** Returns one line for logs and lists. */
    public String formatSummary() {
        return timeZone + ", pre-open " + preOpen + ", open " + open + ", close " + close
                + (cancelPostings ? " and cancel postings" : "") + ", days " + days + ", holidays " + holidays
                + ", early closes " + earlyCloses;
    }

    /** Returns transitions with strictly ascending times. A phase that a clock change skips has none. */
    private List<Transition> listTransitions(LocalDate date) {
        if (!days.contains(date.getDayOfWeek()) || holidays.contains(date)) {
            return List.of();
        }
        Transition first = new Transition(resolveTime(date, preOpen), TradingPhase.PRE_OPEN);
        Transition second = new Transition(resolveTime(date, open), TradingPhase.OPEN);
        Transition last = new Transition(resolveTime(date, earlyCloses.getOrDefault(date, close)), TradingPhase.CLOSED);
        if (second.time().equals(last.time())) {
            return List.of();
        }
        return first.time().equals(second.time()) ? List.of(second, last) : List.of(first, second, last);
    }

    /**
     * A time that a clock change skips becomes the moment of the change, and one that it repeats counts the first time.
     */
    private Instant resolveTime(LocalDate date, LocalTime time) {
        LocalDateTime local = date.atTime(time);
        ZoneOffsetTransition change = timeZone.getRules().getTransition(local);
        return change != null && change.isGap()
                ? change.getInstant()
                : local.atZone(timeZone).toInstant();
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
