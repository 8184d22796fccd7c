package dev.mulberry.fix;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** One small venue for all tests of a class. */
abstract class SharedVenueFixture {
    static FixVenue venue;

    @BeforeAll
    static void startVenue(@TempDir Path directory) throws Exception {
        venue = FixVenue.startSmallVenue(directory);
    }

    @AfterAll
    static void stopVenue() {
        venue.close();
    }
}
