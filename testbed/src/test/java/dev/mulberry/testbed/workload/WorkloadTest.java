package dev.mulberry.testbed.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.market.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
    private static final Population POPULATION = Population.create(3, 200, 2_000);
    private static final int SECONDS = 10;
    private static final long HOT_SITE_PERIOD_NANOS = 5_000_000_000L;

    @ParameterizedTest
    @EnumSource
    void repeatsForOneSeedAndTargetsEarlierRequestsOfTheSameAccount(WorkloadKind kind) {
        List<Request> requests = generateRequests(kind, 500, POPULATION);
        assertThat(requests)
                .isEqualTo(generateRequests(kind, 500, POPULATION))
                .isSortedAccordingTo(Comparator.comparingLong(Request::timeNanos));
        assertNear(selectTimed(requests, Action.ORDER).size(), 500 * SECONDS);
        Map<Integer, List<Request>> requestsByAccount = new HashMap<>();
        for (Request request : requests) {
            List<Request> earlier = requestsByAccount.computeIfAbsent(request.account(), _ -> new ArrayList<>());
            if (request.terms().action().hasTarget()) {
                assertThat(earlier.get((int) request.terms().targetId() - 1).instrument())
                        .isEqualTo(request.instrument());
            }
            earlier.add(request);
            assertThat(request.requestId()).isEqualTo(earlier.size());
        }
    }

    @Test
    void openHasTheDefinedMixOfRequests() {
        List<Request> requests = generateRequests(WorkloadKind.OPEN, 30_000, POPULATION);
        List<Request> orders = selectTimed(requests, Action.ORDER);
        List<Request> hotOrders = selectRequests(orders, order -> order.instrument() == 0);

        assertNear(hotOrders.size(), 0.3 * orders.size());
        assertNear(
                selectRequests(hotOrders, order -> order.site() == order.timeNanos() / HOT_SITE_PERIOD_NANOS)
                        .size(),
                0.8 * hotOrders.size());
        assertNear(
                selectRequests(orders, order -> order.terms().side() == Side.BUY)
                        .size(),
                0.7 * orders.size());
        assertNear(
                selectRequests(orders, order -> order.terms().timeInForce() == TimeInForce.FOK)
                        .size(),
                0.005 * orders.size());
        Map<Integer, Long> countsByInstrument = countByKey(orders, Request::instrument);
        assertNear(countsByInstrument.get(1).doubleValue(), 4.0 * countsByInstrument.get(4));
        assertNear(selectTimed(requests, Action.AMEND).size(), 0.9 * orders.size() / 3);
        assertNear(selectTimed(requests, Action.CANCEL).size(), 0.1 * orders.size() / 3);
    }

    @ParameterizedTest
    @CsvSource({"OPEN, 1.1, 2", "SCARCE, 0.7, 0.05"})
    void suppliesAMultipleOfDemand(WorkloadKind kind, double supplyRatio, double hotInventorySeconds) {
        List<Request> requests = generateRequests(kind, 40_000, POPULATION);
        double demand = sumQuantities(selectTimed(requests, Action.ORDER));
        List<Request> reposts = new ArrayList<>();
        for (int index = 1; index < requests.size(); index++) {
            if (requests.get(index - 1).terms().action() == Action.CANCEL) {
                reposts.add(requests.get(index));
            }
        }
        assertNear(sumQuantities(selectTimed(requests, Action.POST)) - sumQuantities(reposts), supplyRatio * demand);
        assertThat(sumQuantities(
                        selectRequests(requests, request -> request.timeNanos() < 0 && request.instrument() == 0)))
                .isCloseTo(hotInventorySeconds * 0.3 * demand / SECONDS, withinPercentage(15));
    }

    @Test
    void opensWithTheRequestedNumberOfPostings() {
        List<Request> requests = generateRequests(WorkloadKind.OPEN, 10, POPULATION.withOpeningPostingCount(33_333));
        assertThat(selectRequests(requests, request -> request.timeNanos() < 0)).hasSize(33_333);
    }

    @Test
    void quotesSendsNineUpdatesPerOrderAndCancelsSomeOrdersRemotely() {
        List<Request> requests = generateRequests(WorkloadKind.QUOTES, 2_000, POPULATION);
        assertNear(selectTimed(requests, Action.AMEND).size(), 0.9 * 9 * 2_000 * SECONDS);
        assertThat(selectTimed(requests, Action.CANCEL))
                .anyMatch(cancel -> cancel.site() != POPULATION.getSite(cancel.account()));
    }

    @Test
    void burstyReachesFiveTimesTheMeanRate() {
        List<Request> orders = selectTimed(generateRequests(WorkloadKind.BURSTY, 20_000, POPULATION), Action.ORDER);
        assertThat(countByKey(orders, order -> order.timeNanos() / 1_000_000).values())
                .anyMatch(count -> count >= 100);
    }

    @Test
    void blocksHasThinBooksAndOrdersContendedByAllSites() {
        List<Request> requests = generateRequests(WorkloadKind.BLOCKS, 500, POPULATION);
        List<Request> orders = selectTimed(requests, Action.ORDER);
        assertThat(countByKey(selectRequests(requests, request -> request.timeNanos() < 0), Request::instrument)
                        .values())
                .containsOnly(1L, 2L);
        assertThat(orders).allMatch(order -> order.terms().timeInForce() == TimeInForce.FOK);
        assertThat(countByKey(orders, Request::timeNanos).values()).containsOnly(1L, 3L);
    }

    @Test
    void listsHasQuietBooksAndListsOfRoundOrdersFromOneTrader() {
        List<Request> requests = generateRequests(WorkloadKind.LISTS, 500, POPULATION);
        List<Request> orders = selectTimed(requests, Action.ORDER);
        assertThat(countByKey(selectRequests(requests, request -> request.timeNanos() < 0), Request::instrument)
                        .values())
                .containsOnly(1L, 2L, 3L, 4L);
        assertThat(countByKey(orders, Request::account).values()).allMatch(count -> count >= 50);
        assertThat(orders)
                .allSatisfy(
                        order -> assertThat(order.terms().quantity() % 5_000).isZero());
        Map<Integer, List<Request>> postings = requests.stream()
                .filter(request -> request.terms().action() == Action.POST)
                .collect(Collectors.groupingBy(Request::instrument));
        assertThat(orders)
                .allSatisfy(order -> assertThat(postings.get(order.instrument()))
                        .anyMatch(posting ->
                                order.terms().quantity() <= posting.terms().quantity()
                                        && 20 * order.terms().quantity()
                                                >= posting.terms().quantity()));
    }

    private static List<Request> generateRequests(WorkloadKind kind, int ordersPerSecond, Population population) {
        List<Request> requests = new ArrayList<>();
        new Workload(kind, ordersPerSecond, Duration.ofSeconds(SECONDS), 1, population).forEach(requests::add);
        return requests;
    }

    private static List<Request> selectRequests(List<Request> requests, Predicate<Request> filter) {
        return requests.stream().filter(filter).toList();
    }

    private static List<Request> selectTimed(List<Request> requests, Action action) {
        return selectRequests(
                requests, request -> request.timeNanos() >= 0 && request.terms().action() == action);
    }

    private static <K> Map<K, Long> countByKey(List<Request> requests, Function<Request, K> key) {
        return requests.stream().collect(Collectors.groupingBy(key, Collectors.counting()));
    }

    private static double sumQuantities(List<Request> requests) {
        return requests.stream()
                .mapToLong(request -> request.terms().quantity())
                .asDoubleStream()
                .sum();
    }

    private static void assertNear(double actual, double expected) {
        assertThat(actual).isCloseTo(expected, withinPercentage(8));
    }
}
