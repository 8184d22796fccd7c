package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.ArchiveRead;
import org.junit.jupiter.api.Test;

class ArchiveCheckTest extends CheckFixture {
    @Test
    void acceptsReadFromBeginningOnlyAsSuffix() {
        addArchiveRead(ArchiveRead.Kind.HISTORY_FROM_BEGINNING, 1, 3);
        assertThat(builder.findViolatedRules()).isEmpty();

        addArchiveRead(ArchiveRead.Kind.HISTORY_FROM_BEGINNING, 1, 2);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.ARCHIVING_LEAVES_NO_GAP);
    }
}
