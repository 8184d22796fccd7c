package dev.mulberry.cli;

import static dev.mulberry.cli.ClusterCommands.FILL_ROW;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mulberry.cli.base.SiteSelection;
import dev.mulberry.cli.export.ShardRange;
import dev.mulberry.cli.reference.ReferenceFiles;
import dev.mulberry.server.config.NodeAddresses;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses a real node as a dealer, a trader and an operator would: through the commands and the example programs. */
@Timeout(180)
class VenueSessionTest {
    private static final String SECRET = "a-secret-for-the-test-accounts";

    private record Result(int exitCode, String output, String errors) {}

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static String asDealer;
    private static String asTrader;

    @BeforeAll
    static void startVenue() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.builder(directory.resolve("cluster"))
                .siteCount(1)
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(8)
                .nodeSetting("cores", "2")
                .nodeSetting("max_warm_up_seconds", "1")
                .build());
        cluster.waitUntilReady(Duration.ofMinutes(2));
        runSuccessfully("instruments load "
                + writeFile(
                        "instruments.csv",
                        "symbol\nTRADED\nREPEATED\nHALTED\nCLOSED\nLIMITED\nEXAMPLE\nEMPTY\nMETERED\n"));
        runSuccessfully("accounts load "
                + writeFile(
                        "accounts.csv",
                        "account,role,secret\nbank,dealer,%s\nfund,trader,%s\n".formatted(SECRET, SECRET)));
        Path secretFile = writeFile("secret", SECRET);
        asDealer = " --account bank --secret-file " + secretFile;
        asTrader = " --account fund --secret-file " + secretFile;
    }

    @AfterAll
    static void stopVenue() {
        cluster.close();
    }

    @Test
    void aPostingIsTradedAmendedAndCancelled() {
        assertThat(runSuccessfully("post TRADED --side sell --price 99.5 --quantity 100 --request-id 1" + asDealer))
                .contains("POSTED");
        assertThat(runSuccessfully("order TRADED --side buy --price 100 --quantity 30 --json" + asTrader))
                .contains("\"report\":\"FILL\",\"price\":99.5,\"quantity\":30");
        assertThat(runSuccessfully("amend TRADED 1 --price 100 --quantity 80" + asDealer))
                .contains("AMENDED");

        assertThat(runSuccessfully("book TRADED --json" + asTrader))
                .isEqualTo(
                        "{\"side\":\"SELL\",\"price\":100,\"local_quantity\":50,\"venue_quantity\":50,\"postings\":1}\n");
        assertThat(runSuccessfully("quota TRADED")).contains("bank", "50/0/0");
        assertThat(runSuccessfully("cancel TRADED 1 --json" + asDealer)).contains("CANCELLED", "\"filled\":30");
        assertThat(runSuccessfully("order TRADED --side buy --price 100 --quantity 1" + asTrader))
                .contains("SOLD_OUT");
        assertThat(runSuccessfully("history TRADED")).containsSubsequence("POSTED", "FILL", "CANCELLED");
        assertThat(runSuccessfully("history digest")).hasLineCount(9);
    }

    @Test
    void thePreOpenAndTheScheduleDecideWhatIsAccepted() throws IOException {
        runSuccessfully("instruments load " + writeFile("scheduled.csv", "symbol\nSCHEDULED"));
        String post = "post SCHEDULED --side sell --price 1 --quantity 100" + asDealer;
        String order = "order SCHEDULED --side buy --price 1 --quantity 1" + asTrader;
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        Path schedule = writeFile(
                "schedule.toml",
                "time_zone = 'UTC'\nopen = '08:00'\nclose = '17:00'\nholidays = [%s, %s]"
                        .formatted(today, today.plusDays(1)));

        runSuccessfully("pre-open");
        assertThat(runSuccessfully(post)).contains("POSTED");
        assertFails(order, "HALTED");
        assertThat(runCommand("status").output()).contains("Venue PRE-OPEN");
        runSuccessfully("resume --all");
        assertThat(runSuccessfully("schedule load --dry-run " + schedule)).contains("T08:00:00Z");
        assertThat(runSuccessfully(order)).contains(FILL_ROW);

        assertThat(runSuccessfully("schedule load " + schedule)).contains("The scheduled phase is closed until");
        assertThat(runSuccessfully("schedule show --json")).contains("T17:00:00Z\",\"phase\":\"closed\"");
        assertFails(post, "HALTED");
        runSuccessfully("schedule clear");
        assertFails(order, "HALTED");
        runSuccessfully("resume --all");
        assertThat(runSuccessfully(order)).contains(FILL_ROW);
        assertThat(runSuccessfully("changes --subject schedule"))
                .containsSubsequence("load schedule", "clear schedule");
    }

    @Test
    void anAccountsSuspensionTimeoutIsLoadedChangedAndGivenToItsPostings() throws IOException {
        runSuccessfully("instruments load " + writeFile("suspended.csv", "symbol\nSUSPENDED"));
        runSuccessfully("accounts load "
                + writeFile(
                        "cautious.csv", "account,role,secret,suspend_after_ms\ncautious,dealer," + SECRET + ",1500"));
        String post = "post SUSPENDED --side sell --price 1 --quantity 1" + asDealer.replace(" bank ", " cautious ");
        runSuccessfully(post);
        runSuccessfully("accounts limit cautious --suspend-after-ms 700");
        runSuccessfully("accounts limit cautious --max-quantity 10");
        runSuccessfully(post);
        runSuccessfully("accounts limit cautious --suspend-after-ms 0");
        runSuccessfully(post);

        assertThat(runSuccessfully("history SUSPENDED"))
                .containsSubsequence(
                        "\"suspend_after_millis\":1500,",
                        "\"suspend_after_millis\":700,",
                        "\"suspend_after_millis\":0,");
    }

    @Test
    void aRepeatedRequestIdRepeatsTheAnswerAndNotTheFill() {
        runSuccessfully("post REPEATED --side sell --price 1 --quantity 100" + asDealer);
        String order = "order REPEATED --side buy --price 1 --quantity 30 --request-id 7" + asTrader;

        assertThat(runSuccessfully(order)).contains(FILL_ROW).isEqualTo(runSuccessfully(order));
        assertThat(runSuccessfully("book REPEATED --json")).contains("\"venue_quantity\":70");
        assertFails(order.replace("--quantity 30", "--quantity 31"), "REQUEST_ID_REUSED");
        assertThat(runSuccessfully("cancel REPEATED 7 --json" + asTrader)).contains("TARGET_CLOSED", "\"filled\":30");
        assertFails("cancel REPEATED 8" + asTrader, "UNKNOWN_TARGET");
    }

    @Test
    void aCancelWithTheIdOfAnAmendFailsAndNamesThePosting() throws IOException {
        runSuccessfully("instruments load " + writeFile("amended.csv", "symbol\nAMENDED"));
        runSuccessfully("post AMENDED --side sell --price 1 --quantity 100 --request-id 21" + asDealer);
        runSuccessfully("amend AMENDED 21 --price 2 --request-id 22" + asDealer);

        assertFails("cancel AMENDED 22" + asDealer, "an amend or a cancel of request 21");

        runSuccessfully("cancel AMENDED 21" + asDealer);
        assertThat(runSuccessfully("cancel AMENDED 21" + asDealer)).contains("TARGET_CLOSED");
    }

    @Test
    void aRepeatKeepsItsAnswerWhenALimitChanges() throws IOException {
        runSuccessfully("accounts load " + writeFile("pension.csv", "account,role,secret\npension,trader," + SECRET));
        String order =
                "order LIMITED --side buy --price 1 --quantity 10 --request-id 7" + asTrader.replace("fund", "pension");
        String firstAnswer = runSuccessfully(order);
        runSuccessfully("accounts limit pension --max-quantity 9");

        assertThat(runSuccessfully(order)).isEqualTo(firstAnswer);
        String newOrder = order.replace("--request-id 7", "--request-id 8");
        assertFails(newOrder, "QUANTITY_LIMIT: request 8 changed nothing");
        runSuccessfully("accounts limit pension --max-quantity 10");
        assertFails(newOrder, "QUANTITY_LIMIT: request 8 changed nothing");
    }

    @Test
    void aCloseEndsDayOrdersAndCanCancelPostings() {
        String post = "post CLOSED --side sell --price 1 --quantity 7" + asDealer;
        String order = "order CLOSED --side buy --price 1 --quantity 7 --time-in-force day" + asTrader;
        runSuccessfully(order);
        runSuccessfully("close");

        assertFails(post, "HALTED");
        runSuccessfully("resume --all");
        runSuccessfully(post);
        assertThat(runSuccessfully(order)).contains(FILL_ROW);

        runSuccessfully(post);
        runSuccessfully("close --cancel-postings");
        runSuccessfully("resume --all");
        assertThat(runSuccessfully(order)).contains("RESTING").doesNotContain("FILL ");
    }

    @Test
    void aHaltLastsUntilItsResume() {
        String post = "post HALTED --side buy --price 1 --quantity 1" + asDealer;
        runSuccessfully("halt HALTED");

        assertFails(post, "HALTED");
        assertThat(runSuccessfully("status")).contains("(1 halted)", "No problems.");
        runSuccessfully("resume HALTED");
        runSuccessfully(post);
    }

    @Test
    void anAccountIsCreatedRotatedLimitedAndDisabled() throws IOException {
        String load = "accounts load " + writeFile("new.csv", "New accounts\n\nAccount;Role\r\ninsurer;Trader\r\n");
        Path generatedFile = directory.resolve("generated.csv");
        Path rotatedFile = directory.resolve("rotated");
        String order = "order LIMITED --side buy --price 1 --quantity 10 --account insurer --secret-file ";
        assertFails(load, "--secrets-output");
        runSuccessfully(load + " --secrets-output " + generatedFile);
        Path firstFile = writeFile(
                "first",
                ReferenceFiles.readAccounts(generatedFile, List.of(), Map.of(), _ -> {})
                        .getFirst()
                        .secret());
        runSuccessfully(order + firstFile);

        runSuccessfully("accounts rotate insurer --secret-output " + rotatedFile);
        runSuccessfully("accounts load " + generatedFile);
        assertFails(order + firstFile, "AUTHENTICATION_FAILED");

        runSuccessfully("accounts disable insurer");
        assertFails(order + rotatedFile, "ACCOUNT_DISABLED");
        runSuccessfully("accounts enable insurer");
        runSuccessfully("accounts limit insurer --max-quantity 9");
        assertFails(order + rotatedFile, "QUANTITY_LIMIT");
    }

    @Test
    void badInputIsRefusedWithItsCause() throws IOException {
        assertFails("book MISSING", "MISSING");
        assertFails("order EMPTY --side buy --price 0.000000001 --quantity 1" + asTrader, "more than 8 decimals");
        assertFails("order EMPTY --side buy --price 1 --quantity -5" + asTrader, "INVALID_QUANTITY");
        assertFails("post EMPTY --side buy --price 1 --quantity 5" + asTrader, "only a dealer");
        assertFails("amend EMPTY 1 --price 2 --quantity 0" + asDealer, "cancel it");
        assertFails("halt --all" + asDealer, "NOT_PERMITTED");
        assertFails("halt", "INSTRUMENT or --all");
        assertFails("accounts disable operator", "cluster configuration");
        assertFails("policy policy=unknown", "is not one of");
        assertFails(
                "instruments load " + writeFile("long.csv", "symbol\nVALID\nA-SYMBOL-THAT-IS-TOO-LONG\n"), "line 3");
        assertThat(runSuccessfully("instruments list")).contains("EMPTY").doesNotContain("VALID");
    }

    @Test
    void anUnknownColumnOrASpreadsheetArtifactLoadsNothing() throws IOException {
        assertFails(
                "accounts load "
                        + writeFile(
                                "columns.csv",
                                "account,role,secret,Max Qty,Rate Limit,Disabled\nhedge,trader," + SECRET + ",5,5,yes"),
                "unknown column 'max_qty', 'rate_limit', 'disabled'");
        for (String cell : List.of("Total", "#N/A", "9.12828E+11", "traded")) {
            assertFails(
                    "instruments load " + writeFile("cells.csv", "symbol\nUNLOADED\n" + cell),
                    "line 3: symbol '" + cell + "'");
        }
        assertThat(runSuccessfully("accounts list")).doesNotContain("hedge");
        assertThat(runSuccessfully("instruments list")).doesNotContain("UNLOADED");

        assertThat(runSuccessfully("instruments load --accept-symbol TOTAL --ignore-column Issuer "
                        + writeFile("total.csv", "symbol,issuer\nTOTAL,x")))
                .contains("created 1");
    }

    @Test
    void loadNamesEachRowThatItSkipsAboveTheHeader() throws IOException {
        assertThat(runCommand("instruments load --dry-run " + writeFile("title.csv", "Apple\nsymbol\nMSFT"))
                        .errors())
                .contains("title.csv line 1: skipped 'Apple'");
        assertThat(runCommand("accounts load --dry-run "
                                + writeFile("title.csv", "private,desk,tradr\nsecret,account,role\n,planned,trader"))
                        .errors())
                .contains("title.csv line 1: skipped a row of 3 values")
                .doesNotContain("private,", "'private");
    }

    @Test
    void aDryRunListsTheChangesAndMakesNone() throws IOException {
        assertThat(runSuccessfully("accounts load --dry-run "
                        + writeFile(
                                "dry.csv", "account,role,max_quantity\nbank,dealer,\nfund,trader,7\nplanned,trader,")))
                .hasLineCount(3)
                .containsSubsequence("update", "fund", "7", "create", "planned");
        assertThat(runSuccessfully("instruments load --dry-run " + writeFile("dry.csv", "symbol\nEMPTY\nPLANNED")))
                .hasLineCount(2)
                .contains("create  PLANNED");
        assertFails("accounts load --dry-run " + writeFile("dry.csv", "account,role\nbank,trader"), "cannot change");

        assertThat(runSuccessfully("accounts list") + runSuccessfully("instruments list"))
                .doesNotContainIgnoringCase("planned");
    }

    @Test
    void aCommandThatDoesNotDoWhatWasAskedFails() {
        assertFails("cancel EMPTY 12345" + asDealer, "nothing was cancelled");
        assertFails("accounts limit fund", "--max-quantity");
        assertFails("history --site b digest", "--site has no effect before 'digest'");
        assertFails("history EMPTY export unused.csv", "INSTRUMENT has no effect before 'export'");
        assertFails("history export unused.csv --through 2999-01-01T00:00:00Z", "is in the future");
        assertFails("site cutoffs b", "It is not retired");
    }

    @Test
    void anExistingClusterIsNotStartedWithAnotherShape() {
        StringWriter errors = new StringWriter();

        int exitCode = MulberryCommand.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute("cluster", "start", "--shards=4", "--directory=" + directory.resolve("cluster"));

        assertThat(exitCode).isNotZero();
        assertThat(errors.toString()).contains("has --shards 8, not 4");
    }

    @Test
    void aFailedWriteToStandardOutputFailsTheCommand() {
        PrintWriter closedOutput = new PrintWriter(new StringWriter());
        closedOutput.close();

        assertThat(MulberryCommand.createCommandLine()
                        .setOut(closedOutput)
                        .setErr(new PrintWriter(new StringWriter()))
                        .execute("book", "EMPTY", "--watch", "--config=" + cluster.getConfigurationFile()))
                .isOne();
    }

    @Test
    void anExportThroughThePresentEndsEveryIdleShardAtThatTime() throws IOException {
        Instant now = Instant.now();
        Path file = directory.resolve("through.csv");

        runSuccessfully("history export " + file + " --through " + now);

        assertThat(ShardRange.readRanges(file))
                .extracting(ShardRange::throughTimestamp)
                .containsOnly(ShardRange.toTimestamp(now));
    }

    @Test
    void followedFilesHoldEachBusinessEventOnceAcrossARestartAndARotation() throws Exception {
        Path firstFile = directory.resolve("followed.jsonl");
        Path secondFile = directory.resolve("rotated.csv");
        for (String symbol : List.of("FOLLOWED1", "FOLLOWED2", "ROTATED")) {
            Path file = symbol.equals("ROTATED") ? secondFile : firstFile;
            String start = file.equals(firstFile) ? "" : " --after " + firstFile;
            Thread follower =
                    Thread.startVirtualThread(() -> runCommand("history export " + file + " --follow" + start));
            runSuccessfully("history export " + directory.resolve(symbol + ".csv") + " --through " + Instant.now());
            runSuccessfully("instruments load " + writeFile("followed.csv", "symbol\n" + symbol));
            runSuccessfully("post " + symbol + " --side sell --price 1 --quantity 1" + asDealer);
            while (follower.isAlive()
                    && !(Files.exists(file) && Files.readString(file).contains(symbol))) {
                Thread.sleep(50);
            }
            follower.interrupt();
            follower.join();
        }

        assertThat(secondFile).content().containsOnlyOnce("ROTATED").doesNotContain("FOLLOWED");
        assertThat(firstFile)
                .content()
                .containsOnlyOnce("FOLLOWED1")
                .containsOnlyOnce("FOLLOWED2")
                .doesNotContain("FRONTIER_MARKER");
    }

    @Test
    void aStaleCheckpointDoesNotMakeAFollowerChangeAnExport() throws Exception {
        Path export = directory.resolve("monday.csv");
        Path rotatedFile = directory.resolve("tuesday.csv");
        followUntilPosted(export, "", "MONDAY");
        Files.delete(export);
        runSuccessfully("history export " + export);
        String expected = Files.readString(export);

        followUntilPosted(rotatedFile, " --after " + export, "TUESDAY");

        assertThat(export).content().isEqualTo(expected);
        assertThat(rotatedFile).content().containsOnlyOnce("TUESDAY").doesNotContain("MONDAY");
        assertThat(followUntilPosted(export, "", "WEDNESDAY").errors()).contains("name a new file");
        assertThat(export).content().isEqualTo(expected);
    }

    @Test
    void aFollowerRefusesAnotherHistoryAndAcceptsACheckpointOfFormat1() throws Exception {
        Path file = directory.resolve("verified.csv");
        Path checkpointFile = Path.of(file + ".token");
        followUntilPosted(file, "", "VERIFIED1");
        String checkpoint = Files.readString(checkpointFile);

        Files.writeString(checkpointFile, checkpoint.replaceAll("(:\\p{XDigit}{16}):\\p{XDigit}{16}", "$1$1"));
        assertThat(followUntilPosted(file, "", "VERIFIED2").errors()).contains("another cluster");
        assertThat(followUntilPosted(directory.resolve("unverified.csv"), " --after " + file, "VERIFIED3")
                        .errors())
                .contains("another cluster");

        Files.writeString(checkpointFile, checkpoint.replaceFirst("3 \\S+(( \\S+){3}).*", "1$1"));
        followUntilPosted(file, "", "VERIFIED4");
        assertThat(file).content().containsOnlyOnce("VERIFIED1").containsOnlyOnce("VERIFIED4");
    }

    @Test
    void commandsResolveHostNamesAtEachConnection() {
        assertThat(SiteSelection.getAddresses(cluster.getConfiguration(), 0)).allMatch(InetSocketAddress::isUnresolved);
    }

    @Test
    void anIgnoredColumnIsNotLoaded() throws IOException {
        String header = "account,role,secret,max_quantity\ncapped,trader," + SECRET;
        runSuccessfully("accounts load " + writeFile("capped.csv", header + ",1234"));

        runSuccessfully("accounts load --ignore-column Max_Quantity " + writeFile("capped.csv", header + ",0"));

        assertThat(runSuccessfully("accounts list")).containsPattern("capped +TRADER +1234");
    }

    @Test
    void anAccountThatDiffersOnlyInCaseIsRefused() throws IOException {
        assertFails(
                "accounts load " + writeFile("case.csv", "account,role,secret\nBank,dealer," + SECRET),
                "only in letter case");
    }

    @Test
    void anInstrumentsRulesAreEnforcedUntilItIsDelisted() throws IOException {
        runSuccessfully("instruments load "
                + writeFile("rules.csv", "Symbol;Tick size;Lot size;Min quantity\nRULED;0,125;100;200"));
        runSuccessfully("instruments load " + writeFile("rules.csv", "symbol,min_quantity\nRULED,300"));
        String post = "post RULED --side sell --request-id 5" + asDealer;
        String order = "order RULED --side buy --price 100" + asTrader;

        assertFails(
                post.replace(" --request-id 5", "") + " --price 99.1 --quantity 900",
                "INVALID_PRICE: price 99.1 is not a multiple of the instrument's tick size 0.125");
        runSuccessfully(post + " --price 99.125 --quantity 900");
        assertFails("amend RULED 5 --quantity 950" + asDealer, "lot size 100");
        runSuccessfully("amend RULED 5 --price 99.25" + asDealer);
        assertFails(order + " --quantity 200", "minimum quantity 300");
        assertFails(order + " --quantity 200 --request-id 9001", "INVALID_QUANTITY: quantity 200 is below");
        assertFails(
                post.replace("id 5", "id 9001") + " --price 99.1 --quantity 900", "INVALID_PRICE: price 99.1 is not");
        assertFails(
                post.replace("id 5", "id 9002").replace(asDealer, asTrader) + " --price 99 --quantity 900",
                "NOT_PERMITTED: only a dealer");
        assertThat(runSuccessfully(order + " --quantity 300")).contains(FILL_ROW);
        runSuccessfully("instruments load " + writeFile("rules.csv", "symbol,Min fill quantity\nRULED,400"));
        assertFails(order + " --quantity 300", "minimum fill quantity 400");

        runSuccessfully("instruments delist RULED");

        assertFails(order + " --quantity 400", "is delisted");
        assertFails("resume RULED", "is delisted");
        assertThat(runSuccessfully("instruments list"))
                .containsPattern("RULED +\\d +0.125 +100 +300 +400 +0 +0 +0 +unit +delisted");
        assertThat(runSuccessfully("history RULED")).containsSubsequence("POSTED", "FILL");
        assertThat(runSuccessfully("changes --subject RULED"))
                .containsSubsequence(
                        "operator", "create instrument", "min_quantity 300, min_fill_quantity 0 (was", "delist");
    }

    @Test
    void metricsCountAndTimeFillsAndCountRefusalsByReason() throws IOException {
        List<String> names = List.of(
                "fills_total",
                "fill_latency_seconds_count",
                "refusals_total{reason=\"sold_out\"}",
                "refusals_total{reason=\"invalid_quantity\"}");
        List<Double> initialValues = readMetrics(names);
        String order = "order METERED --side buy --price 1" + asTrader;

        runSuccessfully("post METERED --side sell --price 1 --quantity 1" + asDealer);
        runSuccessfully("post METERED --side sell --price 1 --quantity 1" + asDealer);
        runSuccessfully(order + " --quantity 2");
        runSuccessfully(order + " --quantity 2");
        assertFails(order + " --quantity 0", "INVALID_QUANTITY");

        List<Double> values = readMetrics(names);
        assertThat(IntStream.range(0, names.size()).mapToObj(index -> values.get(index) - initialValues.get(index)))
                .containsExactly(2.0, 1.0, 1.0, 1.0);
    }

    @Test
    void anExportSucceedsWhenSomeShardsHaveNoEvents() {
        assertThat(runSuccessfully("history export " + directory.resolve("sparse.csv")))
                .contains("sparse.csv");
    }

    @Test
    void theJavaExampleBuys() throws Exception {
        assertExampleBuys(createJavaLauncher("BuyBond"));
    }

    @Test
    void theDealerExampleRepricesAndReportsItsFinalTotal() throws Exception {
        runSuccessfully("instruments load " + writeFile("offered.csv", "symbol\nOFFERED"));
        // The example's cancel-on-disconnect would end the postings of the other tests' dealer.
        runSuccessfully("accounts load " + writeFile("offerer.csv", "account,role,secret\nofferer,dealer," + SECRET));
        Process process = startExample(createJavaLauncher("OfferBond"), "offerer", "OFFERED", "99.5", "900");
        try (BufferedReader output = process.inputReader(UTF_8)) {
            try (Writer input = process.outputWriter(UTF_8)) {
                input.append("99.25\n").flush();
                assertThat(output.lines().anyMatch("AMENDED"::equals)).isTrue();
                runSuccessfully("order OFFERED --side buy --price 100 --quantity 30" + asTrader);
            }
            assertThat(String.join("\n", output.lines().toList()))
                    .containsSubsequence(": 30 at 99.25", "cancelled; sold 30 in total");
        }
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void theRecoveryExampleBuysOnceInTwoRuns() throws Exception {
        runSuccessfully("instruments load " + writeFile("recovered.csv", "symbol\nRECOVERED"));
        runSuccessfully("post RECOVERED --side sell --price 99.5 --quantity 100" + asDealer);
        String stateFile = directory.resolve("example-state").toString();

        for (int runIndex = 0; runIndex < 2; runIndex++) {
            assertExamplePrints(
                    startExample(createJavaLauncher("BuyWithRecovery"), "fund", "RECOVERED", "100", "30", stateFile),
                    "filled 30, booked 30");
        }

        assertThat(runSuccessfully("book RECOVERED --json" + asTrader)).contains("\"venue_quantity\":70");
    }

    @Test
    void thePythonExampleBuys() throws Exception {
        assumeTrue(
                Pattern.compile(":")
                        .splitAsStream(System.getenv("PATH"))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "python3"))),
                "python3 is not installed");
        assertExampleBuys(List.of("python3", "../examples/wire_protocol.py"));
    }

    private static List<String> createJavaLauncher(String className) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--class-path",
                System.getProperty("java.class.path"),
                "../examples/" + className + ".java");
    }

    private static void assertExampleBuys(List<String> launcher) throws Exception {
        runSuccessfully("post EXAMPLE --side sell --price 99.875 --quantity 25" + asDealer);
        assertExamplePrints(startExample(launcher, "fund", "EXAMPLE", "100", "25"), "filled 25 at 99.875");
    }

    private static Process startExample(List<String> launcher, String... arguments) throws IOException {
        InetSocketAddress address =
                cluster.getConfiguration().getClientAddresses(0).getFirst();
        List<String> command = new ArrayList<>(launcher);
        command.add(address.getHostString());
        command.add(Integer.toString(address.getPort()));
        command.add(cluster.getConfiguration().getAuthorityCertificateFile().toString());
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("MULBERRY_SECRET", SECRET);
        return builder.start();
    }

    private static void assertExamplePrints(Process process, String expectedOutput) throws Exception {
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains(expectedOutput);
        assertThat(process.waitFor()).isZero();
    }

    /** Returns, for each of {@code names}, the sum of the series that start with it. */
    private static List<Double> readMetrics(List<String> names) throws IOException {
        NodeAddresses addresses = cluster.getConfiguration().nodes().getFirst().addresses();
        try (InputStream input = URI.create(
                        "http://" + addresses.metricsHost() + ":" + addresses.metricsPort() + "/metrics")
                .toURL()
                .openStream()) {
            String text = new String(input.readAllBytes(), UTF_8);
            return names.stream()
                    .map(name -> text.lines()
                            .filter(line -> line.startsWith("mulberry_" + name))
                            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                            .sum())
                    .toList();
        }
    }

    /** Posts a new instrument, and follows the history until {@code file} has that posting or the command fails. */
    private static Result followUntilPosted(Path file, String options, String symbol) throws Exception {
        runSuccessfully("instruments load " + writeFile("symbols.csv", "symbol\n" + symbol));
        runSuccessfully("post " + symbol + " --side sell --price 1 --quantity 1" + asDealer);
        FutureTask<Result> command =
                new FutureTask<>(() -> runCommand("history export " + file + " --follow" + options));
        Thread follower = Thread.startVirtualThread(command);
        while (follower.isAlive()
                && !(Files.exists(file) && Files.readString(file).contains(symbol))) {
            Thread.sleep(50);
        }
        follower.interrupt();
        return command.get();
    }

    private static Path writeFile(String name, String content) throws IOException {
        return Files.writeString(directory.resolve(name), content);
    }

    private static String runSuccessfully(String commandLine) {
        Result result = runCommand(commandLine);
        assertThat(result.exitCode()).as("%s: %s", commandLine, result).isZero();
        return result.output();
    }

    private static void assertFails(String commandLine, String expectedCause) {
        Result result = runCommand(commandLine);
        assertThat(result.exitCode()).as("%s: %s", commandLine, result).isNotZero();
        assertThat(result.errors()).contains(expectedCause);
    }

    private static Result runCommand(String commandLine) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitCode = MulberryCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute((commandLine + " --config " + cluster.getConfigurationFile()).split(" ", -1));
        return new Result(exitCode, output.toString(), errors.toString());
    }
}
