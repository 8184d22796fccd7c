package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ObjectPrefetcherTest {
    @Test
    void everyHotObjectExists() {
        assertThat(HotObjects.PATHS)
                .filteredOn(path -> !ObjectPrefetcher.isValidPath(path))
                .isEmpty();
    }

    @Test
    void ignoresPathsThatAreUnknownOrNotFinalReferences() {
        assertThat(ObjectPrefetcher.isValidPath("state.clock#lastTimestamp")).isTrue();
        assertThat(ObjectPrefetcher.isValidPath("state.unknownField")).isFalse();
        assertThat(ObjectPrefetcher.isValidPath("state.clock#unknownField")).isFalse();
        assertThat(ObjectPrefetcher.isValidPath("state.clock.lastTimestamp")).isFalse();
        assertThat(ObjectPrefetcher.isValidPath("state.store.workSignal")).isFalse();
    }
}
