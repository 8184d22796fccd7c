package dev.mulberry.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ValuesTest {
    @Test
    void priceInPercentGivesAHundredth() {
        assertThat(Values.computeValue(Prices.parse("99.5"), 5_000_000, PriceType.PERCENT))
                .isEqualTo(4_975_000);
        assertThat(Values.computeValue(Prices.parse("99.5"), 5_000_000, PriceType.UNIT))
                .isEqualTo(497_500_000);
    }

    @Test
    void roundsUpAndSaturates() {
        assertThat(Values.computeValue(1, 1, PriceType.PERCENT)).isEqualTo(1);
        assertThat(Values.computeValue(Long.MAX_VALUE, Long.MAX_VALUE, PriceType.PERCENT))
                .isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void valueLessItsRoundingIsExactAtEveryMagnitude() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 20_000; count++) {
            long price = random.nextLong(Long.MAX_VALUE >> random.nextInt(62));
            long quantity = random.nextLong(Long.MAX_VALUE >> random.nextInt(62));
            PriceType priceType = random.nextBoolean() ? PriceType.UNIT : PriceType.PERCENT;
            BigDecimal exactValue = Values.computeExactValue(price, quantity, priceType);
            long value = Values.computeValue(price, quantity, priceType);
            if (exactValue.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) >= 0) {
                assertThat(value).isEqualTo(Long.MAX_VALUE);
                continue;
            }
            long fractions = Values.computeRoundingFractions(price, quantity, priceType);
            assertThat(fractions).isBetween(0L, Values.FRACTIONS_PER_UNIT - 1);
            assertThat(BigDecimal.valueOf(value).subtract(BigDecimal.valueOf(fractions, 10)))
                    .isEqualByComparingTo(exactValue);
        }
    }
}
