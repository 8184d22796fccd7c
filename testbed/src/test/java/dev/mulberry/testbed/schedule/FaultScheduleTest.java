package dev.mulberry.testbed.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.schedule.FaultSchedule.Isolation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultScheduleTest {
    private static final LocalClusterOptions CLUSTER =
            LocalClusterOptions.builder(Path.of("cluster")).build();

    @TempDir
    private Path directory;

    @Test
    void losesASiteWhoseMajorityStaysDown() throws IOException {
        assertThat(findLostSites("1,kill,c1,", "2,kill,c2,", "3,kill,a1,")).containsExactly(2);
        assertThat(findLostSites("1,kill,c1,", "2,kill,c2,", "3,restart,c1,", "3,restart,c2,"))
                .isEmpty();
    }

    @Test
    void losesASiteOnlyIfAllItsDisksAreWipedTogether() throws IOException {
        assertThat(findLostSites(
                        "1,wipe,b1,", "1,wipe,b2,", "1,wipe,b3,", "2,restart,b1,", "2,restart,b2,", "2,restart,b3,"))
                .containsExactly(1);
        assertThat(findLostSites(
                        "1,wipe,b1,", "3,wipe,b2,", "5,wipe,b3,", "2,restart,b1,", "4,restart,b2,", "6,restart,b3,"))
                .isEmpty();
    }

    @Test
    void findsIsolationOnlyWhileBothLinksAreCut() throws IOException {
        assertThat(readSchedule("1,partition,a-c,").findFirstIsolation()).isEmpty();
        assertThat(readSchedule("1,partition,a-c,", "2,partition,c>b,", "9,heal,a-c,")
                        .findFirstIsolation())
                .contains(new Isolation(2, 2, 9));
        assertThat(readSchedule("5,partition,b,").findFirstIsolation()).contains(new Isolation(1, 5, Long.MAX_VALUE));
    }

    @Test
    void rejectsUnknownNodeWithItsLineNumber() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readSchedule("1,kill,a1,", "2,kill,a4,"))
                .withMessageContainingAll("line 3", "a4");
    }

    private Set<Integer> findLostSites(String... rows) throws IOException {
        return readSchedule(rows).findLostSites(CLUSTER);
    }

    private FaultSchedule readSchedule(String... rows) throws IOException {
        String text = "time_ms,fault,target,value\n" + String.join("\n", rows);
        return FaultSchedule.read(Files.writeString(directory.resolve("faults.csv"), text), CLUSTER);
    }
}
