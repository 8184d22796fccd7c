package dev.mulberry.testbed.record;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.workload.Workload;
import java.util.List;

/** The requests of a run, with the names that their account and instrument indexes refer to. */
public record Schedule(List<String> accounts, List<String> symbols, RequestTable requests, long durationNanos)
        implements AutoCloseable {

    public static Schedule generate(Workload workload) {
        RequestTable requests = new RequestTable();
        workload.forEach(requests::appendRequest);
        return new Schedule(
                workload.population().getAccountNames(),
                workload.population().getSymbols(),
                requests,
                workload.duration().toNanos());
    }

    /** Returns the instrument with the most orders. */
    public int findHotInstrument() {
        int[] orderCounts = new int[symbols.size()];
        int hotInstrument = 0;
        for (int index = 0; index < requests.getCount(); index++) {
            int instrument = requests.getInstrument(index);
            if (requests.getAction(index) == Action.ORDER && ++orderCounts[instrument] > orderCounts[hotInstrument]) {
                hotInstrument = instrument;
            }
        }
        return hotInstrument;
    }

    /** Names a request for a message, as in {@code ORDER trader-7/12 on ACME at site b}. */
    public String describeRequest(int index) {
        return requests.getAction(index) + " " + accounts.get(requests.getAccount(index)) + "/"
                + requests.getRequestId(index) + " on " + symbols.get(requests.getInstrument(index)) + " at site "
                + Protocol.formatSite(requests.getSite(index));
    }

    @Override
    public void close() {
        requests.close();
    }
}
