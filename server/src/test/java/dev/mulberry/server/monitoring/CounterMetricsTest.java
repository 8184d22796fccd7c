package dev.mulberry.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CounterMetricsTest {
    private static final Pattern COUNTER_CALL = Pattern.compile("(get|increment)Counter\\([^;)]*");
    private static final Pattern NAME_LITERAL = Pattern.compile("\"(\\w+)\"");

    @Test
    void everyCounterInTheSourceCodeHasHelpText() throws IOException {
        List<String> names = new ArrayList<>(findCounterNames(Path.of("../node/src/main/java")));
        names.addAll(findCounterNames(Path.of("src/main/java")));
        CounterMetrics metrics = new CounterMetrics();

        assertThat(names).contains("fills", "gateway_rejected_", "leaderships_lost", "wan_bytes_sent");
        assertThat(names)
                .filteredOn(name -> metrics.findHelp(name).isEmpty())
                .as("counters that counters.properties lacks")
                .isEmpty();
    }

    private static List<String> findCounterNames(Path sourceDirectory) throws IOException {
        List<String> names = new ArrayList<>();
        try (Stream<Path> files = Files.walk(sourceDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                COUNTER_CALL
                        .matcher(Files.readString(file))
                        .results()
                        .flatMap(call -> NAME_LITERAL.matcher(call.group()).results())
                        .forEach(literal -> names.add(literal.group(1)));
            }
        }
        return names;
    }
}
