package dev.mulberry.node.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.control.ReferenceState.Restriction;
import dev.mulberry.node.control.codec.MessageHeaderEncoder;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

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
