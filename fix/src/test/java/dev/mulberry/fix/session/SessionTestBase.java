package dev.mulberry.fix.session;

import dev.mulberry.fix.store.Store;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts each test logged on, with both sides at MsgSeqNum 2. */
abstract class SessionTestBase {
    SessionFixture session;

    Store store;

    @BeforeEach
    final void logOn(@TempDir Path directory) throws Exception {
        store = new Store(directory);
        session = new SessionFixture(store, "account");
        session.logOn(1, "");
        session.expectMessages("35=A|34=1");
    }

    @AfterEach
    final void closeStore() {
        store.close();
    }
}
