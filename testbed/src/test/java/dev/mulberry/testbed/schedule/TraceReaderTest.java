package dev.mulberry.testbed.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import dev.mulberry.testbed.record.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceReaderTest {
    private static final String TRACE = """
            time_us,site,account,action,request_id,instrument,side,price,quantity,min_quantity,time_in_force,target_id
            -5,a,dealer-1,POST,1,ACME,SELL,99.5,9000000000,10,,
            0,B,Trader-7,order,4,ACME,buy,100,20,,fok,
            10,c,dealer-1,AMEND,2,ACME,,,50,,,1
            10,a,dealer-1,CANCEL,3,ACME,,,,,,1
            """;

    @TempDir
    private Path directory;

    @Test
    void readsEveryAction() throws IOException {
        assertThat(readRequests(TRACE, 3))
                .containsExactly(
                        new Request(
                                -5_000,
                                0,
                                0,
                                1,
                                0,
                                Terms.createPost(Side.SELL, Prices.parse("99.5"), 9_000_000_000L, 10)),
                        new Request(
                                0,
                                1,
                                1,
                                4,
                                0,
                                Terms.createOrder(Side.BUY, TimeInForce.FOK, Prices.parse("100"), 20, 0)),
                        new Request(10_000, 2, 0, 2, 0, Terms.createAmend(1, 0, 50)),
                        new Request(10_000, 0, 0, 3, 0, Terms.createCancel(1)));
    }

    @Test
    void sendsEverythingToTheOnlySite() throws IOException {
        assertThat(readRequests(TRACE, 1)).extracting(Request::site).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            9,a,dealer-1,CANCEL,4,ACME,,,,,,1                 | sort the rows by time_us
            10,a,dealer-1,CANCEL,3,ACME,,,,,,1                | request_id 3 must be above 3
            10,d,dealer-1,CANCEL,4,ACME,,,,,,1                | site 'd' is not one of [a, b, c]
            10,a,broker-1,CANCEL,4,ACME,,,,,,1                | must be dealer-N or trader-N
            10,a,dealer-1,CANCEL,4,SEVENTEEN_LETTERS,,,,,,1   | 1 to 16 printable ASCII characters
            10,a,dealer-1,AMEND,4,ACME,,,0,,,1                | cannot set quantity to 0
            10,a,dealer-1,POST,4,ACME,SELL,0.123456789,5,,,   | more than 8 decimals
            """)
    void rejectsInvalidRowWithItsLineNumber(String row, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readRequests(TRACE + row, 3))
                .withMessageContainingAll("line 6", expectedMessage);
    }

    @Test
    void failsOnlyWithAMessageThatNamesTheFile() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 500; trial++) {
            StringBuilder text = new StringBuilder(TRACE);
            text.setCharAt(random.nextInt(text.length()), (char) random.nextInt(128));
            try {
                readRequests(text.toString(), 3);
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageContaining("trace.csv");
            }
        }
    }

    private List<Request> readRequests(String text, int siteCount) throws IOException {
        try (Schedule schedule =
                TraceReader.readTrace(Files.writeString(directory.resolve("trace.csv"), text), siteCount)) {
            return IntStream.range(0, schedule.requests().getCount())
                    .mapToObj(schedule.requests()::getRequest)
                    .toList();
        }
    }
}
