package dev.mulberry.testbed.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mulberry.protocol.ReportType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResponseLogTest {
    @Test
    void keepsNumbersOfEveryLengthAcrossChunks() {
        SplittableRandom random = new SplittableRandom(1);
        List<Response> responses = Stream.generate(
                        () -> createResponse(() -> random.nextLong() >> random.nextInt(Long.SIZE)))
                .limit(8_000)
                .toList();

        try (ResponseLog log = new ResponseLog()) {
            responses.forEach(log::appendResponse);

            Response actual = new Response();
            for (int index = 0; index < responses.size(); index++) {
                log.readResponse(index, actual);
                assertThat(actual)
                        .usingRecursiveComparison()
                        .ignoringFields("counterpartyAccount")
                        .isEqualTo(responses.get(index));
            }
        }
    }

    @Test
    void replacesAResponseByAShorterOneWithoutChangingTheNext() {
        try (ResponseLog log = new ResponseLog()) {
            log.appendResponse(createResponse(() -> 1L << 50));
            log.appendResponse(createResponse(() -> -7));
            log.setOpenNanos(1_000);
            Response first = readResponse(log, 0);
            Response second = readResponse(log, 1);

            first.requestId = 3;
            log.replaceResponse(0, first);

            assertThat(readResponse(log, 0)).usingRecursiveComparison().isEqualTo(first);
            assertThat(readResponse(log, 1)).usingRecursiveComparison().isEqualTo(second);
            first.requestId = 1L << 50;
            assertThatIllegalArgumentException().isThrownBy(() -> log.replaceResponse(0, first));
        }
    }

    private static Response readResponse(ResponseLog log, int index) {
        Response response = new Response();
        log.readResponse(index, response);
        return response;
    }

    private static Response createResponse(LongSupplier numbers) {
        Response response = new Response();
        response.type = ReportType.CANCELLED;
        response.site = Math.floorMod(numbers.getAsLong(), 3);
        response.receivedNanos = numbers.getAsLong();
        response.account = (int) numbers.getAsLong();
        response.position = numbers.getAsLong();
        response.timestamp = numbers.getAsLong();
        response.requestId = numbers.getAsLong();
        response.otherRequestId = numbers.getAsLong();
        response.price = numbers.getAsLong();
        response.quantity = numbers.getAsLong();
        response.filledQuantity = numbers.getAsLong();
        response.instrument = (int) numbers.getAsLong();
        return response;
    }
}
