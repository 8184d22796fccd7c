package dev.mulberry.node.control;

import static dev.mulberry.engine.EntryWriter.MAX_RULES_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.node.control.ReferenceState.Restriction;
import dev.mulberry.node.control.codec.MessageHeaderEncoder;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.OperatorWatermark;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceStateTest {
    private final Random random = new Random(1);

    @Test
    void sitesAgreeOnHaltsWhateverOrderTheirChangesArriveIn() {
        for (int trial = 0; trial < 200; trial++) {
            List<ReferenceState> sites =
                    Stream.generate(this::createState).limit(3).toList();
            for (int step = 0; step < 30; step++) {
                ReferenceState site = sites.get(random.nextInt(3));
                Restriction halt = new Restriction(RestrictionKind.INSTRUMENT_HALT, random.nextInt(2));
                switch (random.nextInt(3)) {
                    case 0 -> applyEdit(site, changes -> changes.addRestriction(halt));
                    case 1 -> applyEdit(site, changes -> changes.removeRestriction(halt));
                    default -> importChanges(site, sites.get(random.nextInt(3)));
                }
            }

            sites.forEach(site -> sites.forEach(source -> importChanges(site, source)));

            assertThat(sites.stream()
                            .map(site -> site.getData()
                                    .getHaltedInstrumentIds()
                                    .boxed()
                                    .toList())
                            .distinct())
                    .hasSize(1);
            assertThat(sites.stream().map(site -> site.getLog().getHead()).distinct())
                    .hasSize(1);
        }
    }

    @Test
    void aChangeOfANewerReleaseBlocksLaterChangesInsteadOfStoppingTheNode() {
        ReferenceState state = createState();
        byte[] bytes = new byte[Change.MESSAGE_OFFSET + MessageHeaderEncoder.ENCODED_LENGTH];
        new MessageHeaderEncoder()
                .wrap(new UnsafeBuffer(bytes), Change.MESSAGE_OFFSET)
                .templateId(19);

        state.applyChange(new Change(bytes));
        applyEdit(state, changes -> changes.putSetting("key", "value"));

        assertThat(state.isBlocked()).isTrue();
        assertThat(state.getData().getSettings()).isEmpty();
    }

    @Test
    void aValueOfANewerReleaseBlocksInsteadOfStoppingTheNode() {
        List<Consumer<ChangeSet>> edits = List.of(
                changes -> changes.putSetting("policy", "a_newer_policy"),
                changes -> changes.addRestriction(new Restriction(RestrictionKind.SBE_UNKNOWN, 1)),
                changes -> changes.defineAccounts(
                        List.of(new Account(1, "name", AccountRole.SBE_UNKNOWN, SecretHash.hashSecret("secret")))));

        for (Consumer<ChangeSet> edit : edits) {
            ReferenceState state = createState();
            applyEdit(state, edit);
            assertThat(state.isBlocked()).isTrue();
        }
    }

    /** Each line has a change that release 0.6.0 wrote at one of three sites, and the state that it then derived. */
    @Test
    void storedClosesAndDisablesGiveTheStateOfTheirRelease() throws IOException {
        ReferenceState state = new ReferenceState(ReferenceData.createInitial(3, SecretHash.hashSecret("secret")));
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/changes-of-0.6.0.txt"));
        assertThat(lines).hasSize(232);

        for (String line : lines) {
            String[] changeAndState = line.split(" ", 2);
            state.applyChange(new Change(HexFormat.of().parseHex(changeAndState[0])));
            assertThat(describeRestrictions(state.getData())).isEqualTo(changeAndState[1]);
        }
        assertThat(state.getData().getWatermarksAfter(0)).allMatch(watermark -> watermark.withdrawalId() == 0);
    }

    @Test
    void everySiteHasOneWatermarkPerIdWhateverOrderItsCopiesArriveIn() {
        for (int trial = 0; trial < 200; trial++) {
            List<ReferenceState> sites =
                    Stream.generate(this::createState).limit(3).toList();
            Set<Long> expectedIds = new HashSet<>();
            for (int step = 0; step < 30; step++) {
                ReferenceState site = sites.get(random.nextInt(3));
                String id = "day-" + random.nextInt(5);
                long withdrawalId = WithdrawalIds.computeId(Withdrawals.ALL_ACCOUNTS, true, id);
                int action = random.nextInt(3);
                if (action == 0 && !site.getWithdrawalIds().hasEnded(withdrawalId)) {
                    closeVenue(site, id);
                    expectedIds.add(withdrawalId);
                } else if (action == 1) {
                    resumeVenue(site);
                } else {
                    importChanges(site, sites.get(random.nextInt(3)));
                }
            }

            sites.forEach(site -> sites.forEach(source -> importChanges(site, source)));

            for (ReferenceState site : sites) {
                assertThat(site.getData().getWatermarksAfter(0))
                        .map(OperatorWatermark::withdrawalId)
                        .containsExactlyInAnyOrderElementsOf(expectedIds);
                assertThat(site.getData().getCloseCount()).isZero();
            }
        }
    }

    @Test
    void anIdIsRefusedOnlyAtASiteWhereAllItsCopiesHaveEnded() {
        ReferenceState resumed = createState();
        ReferenceState closed = createState();
        closeVenue(resumed, "monday");
        closeVenue(resumed, "monday");
        resumeVenue(resumed);
        closeVenue(resumed, "tuesday");
        assertThatThrownBy(() -> closeVenue(resumed, "monday")).hasMessageContaining("has already ended");

        closeVenue(closed, "monday");
        importChanges(resumed, closed);
        closeVenue(resumed, "monday");

        assertThat(resumed.getData().getWatermarksAfter(0)).hasSize(2);
    }

    @Test
    void closesWithoutAnIdAreDistinctEvenWhileTheFirstIsInForce() {
        ReferenceState state = createState();
        closeVenue(state, "");
        closeVenue(state, "");

        assertThat(state.getData().getWatermarksAfter(0)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "two words",
                "--site",
                "$HOME",
                "12345678901234567890123456789012345678901234567890123456789012345"
            })
    void anIdThatNeedsQuotingOrIsTooLongIsRefused(String id) {
        assertThatThrownBy(() -> closeVenue(createState(), id)).hasMessageContaining("must be 1 to 64");
    }

    @Test
    void withdrawalIdsStayTheSameInEveryRelease() {
        assertThat(WithdrawalIds.computeId(Withdrawals.ALL_ACCOUNTS, true, "2027-01-08"))
                .isEqualTo(-4324392781013206082L);
    }

    private void closeVenue(ReferenceState state, String id) {
        applyEdit(state, changes -> changes.closeVenue(/* cancelPostings= */ true, id, MAX_RULES_VERSION));
    }

    private void resumeVenue(ReferenceState state) {
        Restriction halt = new Restriction(RestrictionKind.VENUE_HALT, Protocol.ALL_INSTRUMENTS);
        applyEdit(state, changes -> changes.removeRestriction(halt));
    }

    private static String describeRestrictions(ReferenceData data) {
        return "halted=%s closes=%d/%d disabled=%s due=%s cutoffs=%d"
                .formatted(
                        data.isVenueHalted(),
                        data.getCloseCount(),
                        data.getPostingCloseCount(),
                        data.getDisabledAccountIds().boxed().toList(),
                        data.getAccountIdsDisabledAfter(data.getVersion() - 1)
                                .boxed()
                                .toList(),
                        data.getWatermarksAfter(0).count());
    }

    private ReferenceState createState() {
        ReferenceState state = new ReferenceState(ReferenceData.createInitial(3, SecretHash.hashSecret("secret")));
        applyEdit(state, changes -> changes.foundSite(0));
        return state;
    }

    private void applyEdit(ReferenceState state, Consumer<ChangeSet> edit) {
        ChangeSet changes = new ChangeSet(state, random);
        edit.accept(changes);
        changes.getChanges().forEach(state::applyChange);
    }

    private static void importChanges(ReferenceState target, ReferenceState source) {
        source.getLog().getChanges().forEach(target::applyChange);
    }
}
