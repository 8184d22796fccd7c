package dev.mulberry.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mulberry.testbed.attribution.SlowFillReport;
import dev.mulberry.testbed.check.Checker;
import dev.mulberry.testbed.check.Fill;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.record.Schedule;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The checked result of a run. */
public final class RunReport {
    private static final String PAGE_NAME = "report.html";

    private final JsonNode json;
    private final SlowFillReport slowFills;
    private final Schedule schedule;
    private final @Nullable List<Fill> fills;

    private RunReport(ReportBuilder builder, Schedule schedule, @Nullable List<Fill> fills) {
        json = builder.buildReport();
        slowFills = builder.getSlowFills();
        this.schedule = schedule;
        this.fills = fills;
    }

    /** Checks {@code record} and computes its figures; {@code keepFills} also retains the rows of {@code fills.csv}. */
    public static RunReport create(RunRecord record, boolean keepFills) {
        List<Fill> fills = Collections.synchronizedList(new ArrayList<>());
        Checker.Result result = Checker.checkRecord(record, keepFills ? fills::addAll : _ -> {});
        return new RunReport(new ReportBuilder(record, result), record.schedule(), keepFills ? fills : null);
    }

    /**
     * Writes {@code report.json}, {@code report.html}, {@code slow-fills.csv} and any {@code fills.csv}. The record
     * must still be open.
     */
    public void writeFiles(Path outputDirectory) throws IOException {
        Files.createDirectories(outputDirectory);
        Files.writeString(outputDirectory.resolve("report.json"), formatJson());
        Files.writeString(outputDirectory.resolve(PAGE_NAME), renderPage());
        slowFills.writeCsv(outputDirectory.resolve("slow-fills.csv"));
        if (fills != null) {
            FillsFile.writeFills(schedule, fills, outputDirectory.resolve("fills.csv"));
        }
    }

    /** Returns the contents of {@code report.json}. */
    public String formatJson() {
        return json.toPrettyString() + "\n";
    }

    public boolean hasViolations() {
        return json.required("violation_count").asLong() > 0;
    }

    public String formatSummary() {
        return new SummaryFormatter(json).formatSummary();
    }

    private String renderPage() throws IOException {
        try (InputStream template = Objects.requireNonNull(RunReport.class.getResourceAsStream(PAGE_NAME))) {
            // With "<" escaped, no symbol or file name can end the script element that holds the data.
            String data = json.toString().replace("<", "\\u003c");
            return new String(template.readAllBytes(), StandardCharsets.UTF_8).replace("@REPORT@", data);
        }
    }
}
