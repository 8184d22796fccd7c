package dev.mulberry.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.Schedule;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratedIdTableTest {
    private static final long FIRST_WIRE_ID = 1_800_000_000_000_000L;
    private static final Terms POST = Terms.createPost(Side.SELL, 100, 10, 0);

    private final RequestTable requests = new RequestTable();

    @AfterEach
    void closeTable() {
        requests.close();
    }

    @Test
    void translatesOnlyTheIdsThatTheNamedAccountHasSent() {
        requests.appendRequest(new Request(0, 0, /* account= */ 0, /* requestId= */ 7, 0, POST));
        requests.appendRequest(new Request(0, 0, /* account= */ 1, /* requestId= */ 9, 0, POST));
        GeneratedIdTable table = new GeneratedIdTable(requests);
        LoopLog log = new LoopLog();
        for (int index = 0; index < 2; index++) {
            table.addAccount(index, log);
            log.addRequest(index, LoopLog.NO_TARGET);
        }
        log.recordSend(0, FIRST_WIRE_ID, 0);
        log.recordSend(1, FIRST_WIRE_ID + 1, 0);

        assertThat(translateFill(table, /* account= */ 1, /* counterpartyAccount= */ 0))
                .containsExactly(9L, 7L);
        assertThat(translateFill(table, /* account= */ 0, /* counterpartyAccount= */ Response.FOREIGN))
                .containsExactly(FIRST_WIRE_ID + 1, FIRST_WIRE_ID);
        log.getResponses().close();
    }

    @ParameterizedTest
    @CsvSource({"1,3000,true", "3,3000,false", "4,3000,false", "1,2999,false"})
    void idsCanBeGeneratedForEarlierTargetsAndOneRequestPerMicrosecond(
            long targetId, long durationNanos, boolean expected) {
        requests.appendRequest(new Request(0, 0, 0, 1, 0, POST));
        requests.appendRequest(new Request(1, 0, 0, 2, 0, Terms.createCancel(targetId)));
        requests.appendRequest(new Request(2, 0, 0, 3, 0, POST));
        RequestIndex index = new RequestIndex(new Schedule(List.of("dealer-1"), List.of("A"), requests, durationNanos));

        assertThat(GeneratedIdTable.canGenerateIds(requests, index, durationNanos))
                .isEqualTo(expected);
    }

    private static List<Long> translateFill(GeneratedIdTable table, int account, int counterpartyAccount) {
        Response fill = new Response();
        fill.kind = Response.Kind.REPORT;
        fill.type = ReportType.FILL;
        fill.account = account;
        fill.requestId = FIRST_WIRE_ID + 1;
        fill.counterpartyAccount = counterpartyAccount;
        fill.otherRequestId = FIRST_WIRE_ID;
        table.translateIds(fill);
        return List.of(fill.requestId, fill.otherRequestId);
    }
}
