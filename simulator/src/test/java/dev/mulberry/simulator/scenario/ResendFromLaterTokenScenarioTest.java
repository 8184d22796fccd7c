package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site b has forwarded an amend to site c, and lacks its outcome when a new session resends it there. */
class ResendFromLaterTokenScenarioTest extends Scenario {
    private static final int SITE_B = 1;

    private final List<ReportType> reportTypes = new ArrayList<>();
    private final SessionListener listener = new SessionListener() {
        @Override
        public void onReport(Report report) {
            reportTypes.add(report.type());
        }

        @Override
        public void onRepeatedAnswer(Report report) {
            onReport(report);
        }
    };

    @ParameterizedTest
    @CsvSource({"1, 300", "2, 300", "2, 25000"})
    void resendGetsItsOutcomeOnce(int tokenSite, int outageMillis) {
        startCluster();
        SimulatedClient postingDealer = connectDealer("c");
        SimulatedClient dealer = simulation.connectAccount(postingDealer.getAccount(), "b");
        dealer.setLastRequestId(100);
        TrackedRequest<Post> posting = postOffer(postingDealer, 900);
        runForMillis(1000);
        Fault shippingOutage =
                dropMessages(message -> isEventBatch(message) && Address.getSite(message.destination()) == SITE_B);
        TrackedRequest<Amend> amend = simulation.awaitAnswer(dealer.amend(posting, 1200));
        runForMillis(300);

        ResumeToken token = readToken(tokenSite);
        new SessionDriver(simulation.getCluster(), SITE_B, "dealer-1", listener, token)
                .resendRequest(amend.getRequest());
        runForMillis(outageMillis);
        assertThat(reportTypes).containsExactly(ReportType.AMEND_PENDING);
        shippingOutage.heal();
        runForMillis(15_000);

        assertThat(reportTypes).containsOnlyOnce(ReportType.AMENDED);
    }

    private ResumeToken readToken(int site) {
        SessionDriver session = new SessionDriver(simulation.getCluster(), site, "dealer-1", new SessionListener() {});
        runForMillis(100);
        ResumeToken token = session.getResumeToken();
        session.close();
        return token;
    }
}
