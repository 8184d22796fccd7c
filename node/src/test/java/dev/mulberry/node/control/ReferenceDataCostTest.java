package dev.mulberry.node.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.mulberry.node.control.ChangePage.Filter;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The work of replaying and of listing changes, counted in allocated bytes, for a venue and for one that is ten times
 * as large.
 */
class ReferenceDataCostTest {
    private static final SecretHash SECRET = SecretHash.hashSecret("secret");
    private static final int SMALL_ROW_COUNT = 5000;
    private static final int LARGE_ROW_COUNT = 10 * SMALL_ROW_COUNT;
    private static final int LOAD_COUNT = 100;

    private final Random random = new Random(1);

    @Test
    void smallLoadCostsTheSameAtTenTimesTheInstrumentsAndAccounts() {
        assertThat(measureSmallLoads(LARGE_ROW_COUNT)).isLessThan(2 * measureSmallLoads(SMALL_ROW_COUNT));
    }

    @Test
    void listingCostsTheSamePerRowAtTenTimesTheRows() {
        assertThat(measureListing(LARGE_ROW_COUNT)).isLessThan(15 * measureListing(SMALL_ROW_COUNT));
    }

    @Test
    void pagesAreEqualWithAndWithoutACursorAndIncludeLaterChanges() {
        ReferenceState state = createVenue(SMALL_ROW_COUNT);
        ChangeLister lister = new ChangeLister();
        List<ChangeRow> first = readPage(lister, state, Filter.ALL, 0);
        addInstruments(state, 1);

        assertThat(first).hasSize(ChangeLister.MAX_ROW_COUNT);
        assertThat(readPage(lister, state, Filter.ALL, first.size()))
                .isEqualTo(readPage(new ChangeLister(), state, Filter.ALL, first.size()));
        assertThat(readPage(lister, state, new Filter("I" + SMALL_ROW_COUNT, 0), 0))
                .extracting(ChangeRow::action)
                .containsExactly("create instrument");
        assertThat(readPage(lister, state, new Filter("", 2), 0)).isEmpty();
    }

    @Test
    void versionsThatBranchFromOneKeepTheirOwnRows() {
        ReferenceData base = createVenue(3).getData();
        ReferenceData first = base.withInstruments(List.of(new Instrument(3, "FIRST", 0)));
        ReferenceData second = base.withInstruments(List.of(new Instrument(3, "SECOND", 0)));

        assertThat(base.findInstrument("FIRST")).isNull();
        assertThat(first.findInstrument("SECOND")).isNull();
        assertThat(second.findInstrument("FIRST")).isNull();
        assertThat(second.findInstrument("SECOND")).isEqualTo(second.findInstrument(3));
        assertThat(second.findInstrument("I2")).isEqualTo(base.getInstruments().getLast());
    }

    @Test
    void firmsFollowTheirAccounts() {
        Firm firm = new Firm(1, "acme");
        ReferenceData base = createVenue(3).getData();
        Account member = base.getAccounts().get(2).withFirm(firm);
        ReferenceData data = base.withAccounts(List.of(member));

        assertThat(base.getFirms().hasFirms()).isFalse();
        assertThat(data.getFirms().getAccounts(firm)).containsExactly(member);
        assertThat(data.getFirms().getAccounts(Firm.NONE))
                .extracting(Account::id)
                .containsExactly(0, 1, 3);
        assertThat(data.getFirms().getEncodedName(2)).asString().isEqualTo("acme");
        assertThat(data.getFirms().getEncodedName(3)).isEmpty();
    }

    private long measureSmallLoads(int rowCount) {
        ReferenceState state = createVenue(rowCount);
        return measureAllocation(() -> IntStream.range(0, LOAD_COUNT).forEach(load -> {
            addInstruments(state, 1);
            applyEdit(
                    state,
                    changes -> changes.defineInstrumentRules(Map.of(rowCount + load, new InstrumentRules(1, 2, 2, 0))));
            applyEdit(
                    state,
                    changes -> changes.defineAccounts(List.of(state.getData()
                            .getAccounts()
                            .get(1)
                            .withSecretHash(SecretHash.hashSecret("secret" + load)))));
        }));
    }

    private long measureListing(int rowCount) {
        ReferenceState state = createVenue(rowCount);
        ChangeLister lister = new ChangeLister();
        return measureAllocation(() -> {
            int listedCount = 0;
            for (int pageSize = 1; pageSize > 0; listedCount += pageSize) {
                pageSize = readPage(lister, state, Filter.ALL, listedCount).size();
            }
            assertThat(listedCount).isEqualTo(2 * rowCount);
        });
    }

    private ReferenceState createVenue(int rowCount) {
        ReferenceState state = new ReferenceState(ReferenceData.createInitial(1, SECRET));
        ChangeSet foundation = new ChangeSet(state, random);
        foundation.foundSite(0);
        foundation.getChanges().forEach(state::applyChange);
        addInstruments(state, rowCount);
        applyEdit(
                state,
                changes -> changes.defineAccounts(IntStream.rangeClosed(1, rowCount)
                        .mapToObj(id -> new Account(id, "A" + id, AccountRole.TRADER, SECRET))
                        .toList()));
        return state;
    }

    private void addInstruments(ReferenceState state, int count) {
        int firstId = state.getData().getInstruments().size();
        applyEdit(
                state,
                changes -> changes.defineInstruments(IntStream.range(firstId, firstId + count)
                        .mapToObj(id -> new Instrument(id, "I" + id, 0))
                        .toList()));
    }

    /** Applies {@code edit}, and publishes its definitions. */
    private void applyEdit(ReferenceState state, Consumer<ChangeSet> edit) {
        for (Consumer<ChangeSet> step : List.of(edit, ChangeSet::publishDefinitions)) {
            ChangeSet changes = new ChangeSet(state, random);
            changes.setAuthor(/* operatorId= */ 0, /* wallNanos= */ 1, /* site= */ 0);
            step.accept(changes);
            changes.getChanges().forEach(state::applyChange);
        }
    }

    private static List<ChangeRow> readPage(ChangeLister lister, ReferenceState state, Filter filter, int firstIndex) {
        return lister.readRows(state.getLog().getChanges(), state.getData(), filter, firstIndex);
    }

    private static long measureAllocation(Runnable work) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        work.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
