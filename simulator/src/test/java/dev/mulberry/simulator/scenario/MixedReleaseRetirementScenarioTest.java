package dev.mulberry.simulator.scenario;

import static dev.mulberry.engine.EntryWriter.MIN_RULES_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.control.RulesVersionFile;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.shipping.codec.HeartbeatDecoder;
import dev.mulberry.node.shipping.codec.HeartbeatEncoder;
import dev.mulberry.node.shipping.codec.MessageHeaderDecoder;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.search.RulesUpgrade;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c is retired while one site seems to run the previous release. */
class MixedReleaseRetirementScenarioTest extends Scenario {
    private static final int SITE_A = 0;
    private static final int SITE_C = 2;

    /** The rules version cannot be negotiated, because site b does not answer the survey. */
    @Test
    void silentNodesDoNotKeepARetirementUnderThePreviousRules() throws IOException {
        startUpgradeExceptAt("b");
        loseSiteCAfterItSoldAnIncrease();

        runCommand("a", "site.retire", "c");
        runForMillis(8000);

        assertThat(listEvents("a", EventType.ISSUED_IN_DOUBT)).hasSize(1);
        assertThat(getEngine("b").getCutoffIndex(SITE_C, 0)).isNotEqualTo(ShardEngine.NO_CUTOFF);
        assertThat(buy(connectTrader("a"), 1000)).isEqualTo(60);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void retirementIsRefusedUntilBothSurvivorsAreUpgraded(String operatorSite) throws IOException {
        startUpgradeExceptAt("b");
        Fault previousRelease = dropMessages(Links.oneWay("b", "a").and(message -> {
            lowerRulesVersion(message, "max_rules_version\":");
            lowerRulesVersion(message, "(?s)site\\.consent.*");
            return false;
        }));
        loseSiteCAfterItSoldAnIncrease();

        assertThatThrownBy(() -> simulation.awaitResult(
                        simulation.getOperator(operatorSite).sendCommand("site.retire", List.of(List.of("c")))))
                .hasMessageContaining("Upgrade site b, and repeat the command");
        assertThat(getEngine("a").getRulesVersion()).isEqualTo(MIN_RULES_VERSION);

        previousRelease.heal();
        cyclePower("b");
        runForMillis(4000);
        runCommand(operatorSite, "site.retire", "c");
        runForMillis(4000);
        assertThat(listEvents("a", EventType.ISSUED_IN_DOUBT)).hasSize(1);
    }

    @Test
    void shardRetiresNoSiteUntilItsPeerHasTheNewestRules() throws IOException {
        startUpgradeExceptAt("c");
        loseSiteCAfterItSoldAnIncrease();
        Fault previousRules = dropMessages(message -> {
            if (message.getSchemaId() == HeartbeatDecoder.SCHEMA_ID
                    && MessageHeaders.getTemplateId(message.bytes(), 0) == HeartbeatDecoder.TEMPLATE_ID) {
                new HeartbeatEncoder()
                        .wrap(new UnsafeBuffer(message.bytes()), MessageHeaderDecoder.ENCODED_LENGTH)
                        .rulesVersion((short) MIN_RULES_VERSION);
            }
            return false;
        });

        runCommand("a", "site.retire", "c");
        runForMillis(8000);
        assertThat(listEvents("a", EventType.SITE_RETIRED)).isEmpty();

        previousRules.heal();
        runForMillis(2000);
        assertThat(listEvents("a", EventType.ISSUED_IN_DOUBT)).hasSize(1);
    }

    @Test
    void siteWithThePreviousReleaseIsRetiredUnderTheNewestRules() throws IOException {
        startUpgradeExceptAt("c");
        loseSiteCAfterItSoldAnIncrease();

        runCommand("a", "site.retire", "c");
        runForMillis(8000);

        assertThat(listEvents("a", EventType.ISSUED_IN_DOUBT)).hasSize(1);
    }

    @Test
    void survivorsThatAreUpgradedAfterTheLossRetireTheSite() throws IOException {
        Fault oldRelease = startUpgradeExceptAt("b");
        postOffer(connectDealer("c"), 90);
        destroySite("c");
        cyclePower("a");
        cyclePower("b");
        oldRelease.heal();
        runForMillis(4000);

        runCommand("a", "site.retire", "c");
        runForMillis(4000);

        assertThat(buy(connectTrader("b"), 90)).isEqualTo(60);
    }

    @Test
    void voidOrderStartsNoRulesThatItsTargetCannotApply() throws IOException {
        Fault oldRelease = startUpgradeExceptAt("c");
        var _ = simulation.getOperator("a").sendQuery(Queries.runOperatorCommand("site.retire", List.of(List.of("c"))));
        simulation.runUntil(
                "site b has consented",
                () -> getNode("b1")
                        .getNode()
                        .getContext()
                        .getReferenceData()
                        .getSettings()
                        .containsKey("retirement.consent.b"));
        dropMessages(Links.oneWay("a", "b c").and(Scenario::isChangeBatch));
        runForMillis(20_000);

        assertThat(ProvisionalRetirements.isProvisional(
                        getNode("a1").getNode().getContext().getReferenceData(), SITE_A, SITE_C))
                .isTrue();
        assertThat(simulation.getLiveNodes())
                .extracting(node -> node.getNode().getContext().getSiteState().getSiteRulesVersion())
                .containsOnly(MIN_RULES_VERSION);

        destroySite("a");
        oldRelease.heal();
        runCommand("b", "site.retire", "a");
        runForMillis(2000);
        assertThat(runCommand("b", "status")).doesNotContain("retirement.");
    }

    /** A node on an empty disk reports the oldest version until its peers have answered it. */
    @Test
    void replacementDoesNotImportUnderTheRulesVersionOfOneEmptyNode() {
        startCluster();
        postOffer(connectDealer("a"), 300);
        destroySite("c");
        runCommand("a", "site.retire", "c");
        runForMillis(2000);
        Fault lostAnswers = dropMessages(Links.around("a3 c1 c2 c3")
                .and(message -> message.bytes()
                        .getStringWithoutLengthAscii(0, message.bytes().capacity())
                        .contains("rules.")));
        restartOnDisk(getNode("a3"), new MemoryFileSystem());
        runForMillis(3000);

        runCommand("a", "site.join", "c");
        simulation.startReplacement("c");
        runForMillis(6000);
        long importedIndex = getEngine("c").getLastIndex(0);
        lostAnswers.heal();
        runForMillis(4000);
        simulation.declareSiteReplaced("c");

        assertThat(importedIndex).isZero();
        assertThat(getEngine("c").getRulesVersion()).isEqualTo(EntryWriter.MAX_RULES_VERSION);
    }

    /** Site c sells 940 of a posting that a forwarded amend raises from 90 to 1,000, and no survivor learns of that. */
    private void loseSiteCAfterItSoldAnIncrease() {
        SimulatedClient dealerAtC = connectDealer("c");
        SimulatedClient dealerAtA = simulation.connectAccount(simulation.getAccount("dealer-1"), "a");
        dealerAtA.setLastRequestId(1000);
        SimulatedClient traderAtC = connectTrader("c");
        Post post = postOffer(dealerAtC, 90).getRequest();
        dropMessages(Links.oneWay("c", "a b"));
        dealerAtA.send(id -> Amend.ofQuantity(id, post, 1000));
        runForMillis(200);
        assertThat(buyLocally(traderAtC, 1000)).isEqualTo(940);
        destroySite("c");
    }

    /** Replaces the newest rules version that follows {@code prefixRegex} in the message with the previous one. */
    private static void lowerRulesVersion(Message message, String prefixRegex) {
        String text =
                message.bytes().getStringWithoutLengthAscii(0, message.bytes().capacity());
        Matcher matcher =
                Pattern.compile(prefixRegex + EntryWriter.MAX_RULES_VERSION).matcher(text);
        if (matcher.find()) {
            new UnsafeBuffer(message.bytes()).putNaturalIntAscii(matcher.end() - 1, EntryWriter.MAX_RULES_VERSION - 1);
        }
    }

    private Fault startUpgradeExceptAt(String site) throws IOException {
        simulation = new Simulation(ClusterSettings.DEFAULT, 1, null);
        for (SimulatedNode node : simulation.getLiveNodes()) {
            RulesVersionFile.writeVersion(node.getDisk(), MIN_RULES_VERSION);
        }
        Fault oldRelease = dropMessages(Links.around(site).and(RulesUpgrade::isVersionCall));
        startCluster(simulation);
        return oldRelease;
    }
}
