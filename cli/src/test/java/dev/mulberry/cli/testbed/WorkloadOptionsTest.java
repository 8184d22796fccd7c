package dev.mulberry.cli.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mulberry.testbed.workload.Population;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class WorkloadOptionsTest {
    private static final int SITE_COUNT = 3;

    @ParameterizedTest
    @CsvSource({"--connections=940,40,900", "--connections=12 --dealers=9,9,3", "--dealers=1000,1000,8400"})
    void dividesTheAccountsBetweenDealersAndTraders(
            String arguments, int expectedDealerCount, int expectedTraderCount) {
        Population population = parsePopulation(arguments.split(" ", -1));

        assertThat(population.dealerCount()).isEqualTo(expectedDealerCount);
        assertThat(population.traderCount()).isEqualTo(expectedTraderCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 2, 10, 13})
    void rejectsADealerCountThatLeavesASiteWithoutADealerOrATrader(int dealerCount) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parsePopulation("--connections=12", "--dealers=" + dealerCount))
                .withMessageContainingAll("each site needs a dealer and a trader", dealerCount + " dealer(s)");
    }

    private static Population parsePopulation(String... arguments) {
        return CommandLine.populateCommand(new WorkloadOptions(), arguments)
                .buildWorkload(SITE_COUNT)
                .population();
    }
}
