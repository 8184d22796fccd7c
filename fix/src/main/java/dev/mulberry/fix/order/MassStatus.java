package dev.mulberry.fix.order;

import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.protocol.Instrument;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import quickfix.field.LastRptRequested;
import quickfix.field.MassStatusReqID;
import quickfix.field.TotNumReports;

/**
 * Answers one OrderMassStatusRequest. It first lists the open orders, because each report carries their number. Each
 * report shows its order as it is when that report is sent.
 */
final class MassStatus {
    private final OrderStore orders;
    private final String massStatusRequestId;
    private final MemoryBudget.Share memory;
    private final Consumer<OutboundMessage> output;
    private final LongArrayList orderIds = new LongArrayList();
    private int reportedCount;

    MassStatus(
            OrderStore orders,
            String massStatusRequestId,
            MemoryBudget.Share memory,
            Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.massStatusRequestId = massStatusRequestId;
        this.memory = memory;
        this.output = output;
    }

    /**
     * @param instrument null for all
     * @param emptyAction answers instead if no order is open
     */
    PagedTask reportOpenOrders(@Nullable Instrument instrument, Runnable emptyAction) {
        return orders.scanOpenOrders(order -> {
                    if (order.terms().isInScope(instrument)) {
                        orderIds.addLong(order.id());
                        memory.chargeBytes(Long.BYTES);
                    }
                })
                .andThen(PagedTask.createLazily(
                        () -> orderIds.isEmpty() ? PagedTask.of(emptyAction) : this::reportPage));
    }

    private boolean reportPage() {
        int endIndex = Math.min(orderIds.size(), reportedCount + PagedTask.PAGE_ROW_COUNT);
        while (reportedCount < endIndex) {
            memory.releaseBytes(Long.BYTES);
            orders.findOrder(orderIds.getLong(reportedCount++))
                    .ifPresent(order -> output.accept(Answers.describeStatus(order)
                            .set(MassStatusReqID.FIELD, massStatusRequestId)
                            .set(TotNumReports.FIELD, orderIds.size())
                            .set(LastRptRequested.FIELD, reportedCount == orderIds.size() ? "Y" : "N")
                            .excludeFromResends()));
        }
        return reportedCount < orderIds.size();
    }
}
