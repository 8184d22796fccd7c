package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.NewRequestIdDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestStatusEncoder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session works with nodes of release 0.5.0, also while their sites are upgraded. */
class PreviousReleaseNodeTest extends SessionFixture {
    @BeforeEach
    void selectPreviousRelease() {
        site.usesSchemaVersion3 = true;
    }

    @Test
    void aReportAnswersAGeneratedIdWithoutRequestStarted() {
        generateIds(1);
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendFill(1, 1);
        advanceMillis(1);
        assertOnlyKnownMessagesReceived(site);
        core.close();

        assertEvents("FILL 1", "closed");
    }

    @Test
    void aRefusalOfACounterIdIsReportedWithoutAQuery() {
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.RATE_LIMIT);

        assertEvents("RATE_LIMIT 1");
        assertOnlyKnownMessagesReceived(site);
    }

    @Test
    void aStatusWithoutAnArchivedTimestampIsComplete() {
        startSession(OPTIONS);
        Query<List<Report>> query = new RequestStatusQuery(BOND, 1, /* minTimestamp= */ 0);
        core.sendQuery(query);
        site.getActive()
                .sendMessage(
                        new RequestStatusEncoder(),
                        status -> status.queryId(query.queryId)
                                .last(BooleanType.TRUE)
                                .putReports(new byte[0], 0, 0));
        advanceMillis(1);

        assertThat(query.getResult()).isCompletedWithValue(List.of());
    }

    @Test
    void afterAnUpgradeNewIdsAreAnnouncedAndResendsAreNot() {
        generateIds(1, 2);
        startSession(OPTIONS.withStandbyConnection(false));
        sendOrder(1);
        site.usesSchemaVersion3 = false;
        killActiveNode();
        advanceMillis(1_000);
        sendOrder(2);

        assertThat(site.getActive().requestIds).containsExactly(1L, 2L);
        assertThat(site.getActive().templateIds).containsOnlyOnce(NewRequestIdDecoder.TEMPLATE_ID);
    }

    @Test
    void anUnansweredRequestIdQueryDoesNotFollowTheSessionToAnotherSite() {
        site.usesSchemaVersion3 = false;
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().inputStalled = true;
        site.getActive().sendRejection(1, Reason.RATE_LIMIT);
        advanceMillis(2);
        FakeSite olderSite = new FakeSite(1);
        olderSite.usesSchemaVersion3 = true;
        core.moveToSite(olderSite, MovePolicy.ACCEPT_OLDER_STATE);
        site = olderSite;
        advanceMillis(10);

        assertEvents("OUTCOME_UNKNOWN 1");
        assertOnlyKnownMessagesReceived(olderSite);
    }

    private static void assertOnlyKnownMessagesReceived(FakeSite receiver) {
        assertThat(receiver.getActive().templateIds).doesNotContainAnyElementsOf(SchemaVersion3.UNKNOWN_TEMPLATE_IDS);
    }
}
