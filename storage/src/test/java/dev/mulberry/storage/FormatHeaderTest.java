package dev.mulberry.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class FormatHeaderTest {
    @Test
    void anotherVersionIsAnErrorAndNotDamage() {
        FormatHeader newer = new FormatHeader("example", 0x1234, 2, Long.BYTES);
        byte[] bytes = new byte[newer.getSizeBytes()];
        newer.finishEncoding(newer.beginEncoding(newer.allocateBuffer()).putLong(42), bytes);

        FormatHeader current = new FormatHeader("example", 0x1234, 1, Long.BYTES);
        assertThatThrownBy(() -> current.decodeFields(bytes, 0, bytes.length))
                .isExactlyInstanceOf(IOException.class)
                .hasMessage("example has format version 2, but this release reads version 1");
    }
}
