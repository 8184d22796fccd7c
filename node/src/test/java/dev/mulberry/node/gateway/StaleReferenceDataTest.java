package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccessLogQueryEncoder;
import dev.mulberry.protocol.InstrumentQueryEncoder;
import dev.mulberry.protocol.QuotaQueryEncoder;
import dev.mulberry.protocol.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway that may lack the latest changes never says that an account or an instrument does not exist. */
class StaleReferenceDataTest extends VenueFixture {
    private final NodeContext node = venue.getNode(NodeId.parseName("a2"));

    @Test
    void currentNodeDeniesUnknownNames() {
        assertThat(queryUnknownNames())
                .containsExactly(Reason.INVALID_ARGUMENT, Reason.UNKNOWN_INSTRUMENT, Reason.UNKNOWN_INSTRUMENT);
        assertThat(logOn("trader-999", FakeVenue.SECRET)).containsExactly(Reason.AUTHENTICATION_FAILED);
    }

    @Test
    void nodeThatHasLoadedNothingIsUnavailable() {
        node.setReferenceData(ReferenceData.createInitial(3, SecretHash.hashSecret(FakeVenue.SECRET)));

        assertThat(queryUnknownNames()).hasSize(3).containsOnly(Reason.UNAVAILABLE);
        assertThat(logOn("trader-2", FakeVenue.SECRET)).containsExactly(Reason.UNAVAILABLE);
    }

    @Test
    void nodeWithAnExpiredLeaseIsUnavailableOnlyForWhatItCannotKnow() {
        node.setControlLeaseExpired(true);
        trader.buy(1, /* instrumentId= */ 77, 1);

        assertThat(queryUnknownNames()).hasSize(3).containsOnly(Reason.UNAVAILABLE);
        assertThat(trader.reasons).containsExactly(Reason.UNAVAILABLE);
        assertThat(logOn("trader-999", FakeVenue.SECRET)).containsExactly(Reason.UNAVAILABLE);
        assertThat(logOn("trader-2", "a rotated secret")).containsExactly(Reason.UNAVAILABLE);
        assertThat(logOn("trader-2", FakeVenue.SECRET)).isEmpty();
        assertThat(logOn("operator", "a wrong secret")).containsExactly(Reason.AUTHENTICATION_FAILED);
    }

    private List<Reason> queryUnknownNames() {
        FakeClient operator = venue.openConnection("a2")
                .logOn("operator", FakeVenue.SECRET)
                .sendMessage(new AccessLogQueryEncoder(), query -> query.account("trader-999"))
                .sendMessage(new InstrumentQueryEncoder(), query -> query.symbol("BOND77"))
                .sendMessage(new QuotaQueryEncoder(), query -> query.instrumentId(77));
        venue.runMillis(5);
        return operator.reasons;
    }

    private List<Reason> logOn(String account, String secret) {
        FakeClient client = venue.openConnection("a2").logOn(account, secret);
        venue.runMillis(5);
        return client.reasons;
    }
}
