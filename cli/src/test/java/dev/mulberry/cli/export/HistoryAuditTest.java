package dev.mulberry.cli.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"csv", "jsonl"})
class HistoryAuditTest {
    private final List<HistoryPage.Event> events = new ArrayList<>();
    private final long[] lastIndexes = new long[3];
    private final String extension;
    private List<String> accountNames = List.of("operator", "dealer-1");

    @TempDir
    private Path directory;

    HistoryAuditTest(String extension) {
        this.extension = extension;
        addEvent(
                0,
                "POSTED",
                "'request_id':1,'price':9987500000,'quantity':90,'quantity_a':30,'quantity_b':30,'quantity_c':30");
        addEvent(0, "TRANSFER", "'site':1,'items':[{'posting_account_id':1,'posting_site':0,'quantity':5}]");
        addFill(1, 35);
        addFill(2, 30);
    }

    @Test
    void acceptsAPostingThatIsRaisedSoldOutAndCancelled() throws Exception {
        addAmend(100);
        addFill(0, 35);
        addCancel(100);
        HistoryAudit audit = auditFiles(exportAll());
        assertThat(audit.formatSummary())
                .isEqualTo(
                        "Checked 7 events, 1 postings and 3 fills of 100 units. No event is missing and nothing was oversold.");
    }

    @Test
    void findsAnOversellEvenIfALaterAmendCoversIt() throws Exception {
        addFill(0, 26);
        addAmend(200);
        assertOnlyViolation(exportAll(), "is oversold: posted 90, filled 91");
    }

    @Test
    void findsAReductionBelowTheFilledQuantity() throws Exception {
        addAmend(64);
        assertOnlyViolation(exportAll(), "is oversold: posted 64, filled 65");
    }

    @Test
    void findsASaleOfQuantityInDoubt() throws Exception {
        addEvent(0, "IN_DOUBT", "'request_id':1,'posting_site':0,'quantity':20");
        addFill(0, 6);
        assertOnlyViolation(exportAll(), "filled 71, in doubt 20");
    }

    @Test
    void findsAFillAfterTheFinalCancel() throws Exception {
        addCancel(65);
        addFill(1, 1);
        assertOnlyViolation(exportAll(), "is closed or was never posted");
    }

    @Test
    void findsAWrongFinalTotal() throws Exception {
        addCancel(35);
        assertOnlyViolation(exportAll(), "its fills sum to 65");
    }

    @ParameterizedTest
    @CsvSource({"false, 75, 0", "false, 65, 1", "false, 10, 1", "true, 65, 0", "true, 75, 1"})
    void tombstoneTotalIncludesAClosedPostingUntilItsSiteImportsTheClose(
            boolean isCloseImported, long reportedTotal, long expectedViolationCount) throws Exception {
        addEvent(2, "POSTED", "'request_id':1,'quantity':10,'quantity_a':0,'quantity_b':0,'quantity_c':10");
        addEvent(2, "FILL", "'posting_account_id':1,'posting_request_id':1,'posting_site':2,'quantity':10");
        addEvent(1, "CANCEL_PENDING", "'request_id':2,'target_request_id':1,'posting_site':3");
        String cancelFields = "'request_id':2,'target_request_id':1,'reason':'NONE',";
        addEvent(2, "CANCELLED", cancelFields + "'posting_site':2,'filled_quantity':10");
        addEvent(1, "IMPORTED", "'index_a':2,'index_b':0,'index_c':" + (lastIndexes[2] - (isCloseImported ? 0 : 1)));
        addEvent(1, "CANCELLED", cancelFields + "'posting_site':3,'filled_quantity':" + reportedTotal);

        assertThat(auditFiles(exportAll()).getViolationCount()).isEqualTo(expectedViolationCount);
    }

    @Test
    void findsANegativeFill() throws Exception {
        addFill(0, -10);
        assertOnlyViolation(exportAll(), "quantity -10 is out of range");
    }

    @Test
    void findsARemovedFill() throws Exception {
        addFill(1, 1);
        assertOnlyViolation(removeRow(exportAll(), "b0-0-1"), "found b0-0-2, expected index 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a0-0-", "0-0-"})
    void asksForAnOperatorsExportInsteadOfCountingHiddenEvents(String hiddenEventIds) throws Exception {
        accountNames = List.of();
        Path file = removeRow(exportAll(), hiddenEventIds);

        assertThatThrownBy(() -> auditFiles(file)).hasMessageContainingAll(file.toString(), "needs an operator's");
    }

    @Test
    void findsATruncatedFile() throws Exception {
        assertOnlyViolation(removeRow(exportAll(), "c0-0-1"), "end at indexes [2, 1, 0], expected [2, 1, 1]");
    }

    @Test
    void findsReorderedRows() throws Exception {
        Collections.swap(events, 2, 3);
        assertOnlyViolation(exportAll(), "b0-0-1 is out of history order");
    }

    @Test
    void carriesPostingsFromOneExportToTheNext() throws Exception {
        Path first = exportAll();
        Cursor after = getEnd();
        addFill(0, 26);
        Path second = exportEvents("second", after, 2);
        assertThat(auditFiles(first, second).getListedViolations())
                .singleElement()
                .asString()
                .contains("oversold");
        assertThatThrownBy(() -> auditFiles(second)).hasMessageContaining("name every earlier export");
    }

    @Test
    void writesTheSameBytesWhateverThePageSizeAndReplacesNoFile() throws Exception {
        assertThat(exportEvents("other", Cursor.START, 1)).hasSameBinaryContentAs(exportAll());
        assertThatThrownBy(this::exportAll).hasMessageContaining("already exists");
        assertThat(directory.toFile().list()).hasSize(2);
    }

    @Test
    void keepsASymbolThatLooksLikeAFormulaAsText() throws Exception {
        String expectedSymbol = extension.equals("csv") ? ",\"'=A1,\"\"x\"\"\"," : "\"=A1,\\\"x\\\"\"";
        assertThat(exportAll()).content().contains(expectedSymbol, "99.875", "dealer-1");
    }

    @Test
    void readsAnExportThatWasSavedWithSemicolonsOrAByteOrderMark() throws Exception {
        addFill(0, 26);
        Path file = exportAll();
        String text = Files.readString(file);

        Files.writeString(file, "\uFEFF" + (extension.equals("csv") ? text.replace(',', ';') : text));

        assertOnlyViolation(file, "is oversold: posted 90, filled 91");
    }

    @Test
    void refusesAFileThatIsNotAnExport() throws Exception {
        Path file = Files.writeString(directory.resolve("empty." + extension), "");
        assertThatThrownBy(() -> auditFiles(file)).hasMessageContaining("is not an export");
    }

    @Test
    void namesTheFileInEveryErrorOfAFuzzedExport() throws Exception {
        Path file = exportAll();
        byte[] original = Files.readAllBytes(file);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 1000; round++) {
            byte[] bytes =
                    Arrays.copyOf(original, round % 4 == 0 ? random.nextInt(1, original.length) : original.length);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                auditFiles(Files.write(file, bytes));
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageStartingWith(file.toString());
            }
        }
    }

    private void addFill(int origin, long quantity) {
        addEvent(
                origin,
                "FILL",
                "'posting_account_id':1,'posting_request_id':1,'posting_site':0,'quantity':" + quantity);
    }

    private void addAmend(long quantity) {
        addEvent(0, "AMENDED", "'target_request_id':1,'posting_site':0,'quantity':" + quantity);
    }

    private void addCancel(long filledQuantity) {
        addEvent(
                1,
                "CANCELLED",
                "'target_request_id':1,'posting_site':3,'reason':'NONE','filled_quantity':" + filledQuantity);
    }

    private void addEvent(int origin, String type, String fields) {
        String json = ("{'account_id':1,'instrument_id':0," + fields + "}").replace('\'', '"');
        events.add(
                new HistoryPage.Event(new EventId(0, origin, ++lastIndexes[origin]), events.size() + 1L, type, json));
    }

    private Cursor getEnd() {
        return new Cursor(lastIndexes[0], lastIndexes[1], lastIndexes[2]);
    }

    private Path exportAll() throws Exception {
        return exportEvents("all", Cursor.START, 3);
    }

    private Path exportEvents(String name, Cursor after, int pageSize) throws Exception {
        Path file = directory.resolve(name + "." + extension);
        RowFormatter formatter = new RowFormatter(List.of("=A1,\"x\""), accountNames);
        new HistoryExporter(query -> CompletableFuture.completedFuture(readPage(query, pageSize)), formatter)
                .exportHistory(List.of(new ShardRange(0, 1, after, getEnd(), events.size(), 42)), file);
        return file;
    }

    private HistoryPage readPage(HistoryQuery query, int pageSize) {
        long[] next = {query.after().a(), query.after().b(), query.after().c()};
        List<HistoryPage.Event> page = events.stream()
                .filter(event ->
                        event.eventId().position() > next[event.eventId().origin()])
                .limit(pageSize)
                .toList();
        page.forEach(event -> next[event.eventId().origin()]++);
        return new HistoryPage(page, new Cursor(next[0], next[1], next[2]), events.size(), page.isEmpty());
    }

    private static Path removeRow(Path file, String eventId) throws IOException {
        return Files.write(
                file,
                Files.readAllLines(file).stream()
                        .filter(line -> !line.contains(eventId))
                        .toList());
    }

    private static HistoryAudit auditFiles(Path... files) throws IOException {
        HistoryAudit audit = new HistoryAudit();
        for (Path file : files) {
            audit.checkFile(file);
        }
        return audit;
    }

    private static void assertOnlyViolation(Path file, String expectedText) throws IOException {
        assertThat(auditFiles(file).getListedViolations())
                .singleElement()
                .asString()
                .contains(expectedText);
    }
}
