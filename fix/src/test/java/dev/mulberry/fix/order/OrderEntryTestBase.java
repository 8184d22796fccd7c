package dev.mulberry.fix.order;

import dev.mulberry.protocol.AccountRole;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new session. */
abstract class OrderEntryTestBase {
    OrderEntryFixture session;

    private final AccountRole role;

    OrderEntryTestBase(AccountRole role) {
        this.role = role;
    }

    @BeforeEach
    final void logOn(@TempDir Path directory) throws IOException {
        session = new OrderEntryFixture(directory, role);
    }

    @AfterEach
    final void closeStore() {
        session.close();
    }
}
