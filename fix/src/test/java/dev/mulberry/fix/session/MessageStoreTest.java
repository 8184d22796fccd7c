package dev.mulberry.fix.session;

import static dev.mulberry.fix.store.StoreFixtures.readAllMessages;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.store.MessageBlocks;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import dev.mulberry.fix.store.StoreFixtures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MessageStoreTest {
    private static final String SESSION = "session";

    @TempDir
    private Path directory;

    /** Messages move from memory into the database's blocks meanwhile, and each restart replays the redo log. */
    @Test
    void agreesWithAModelAcrossResetsAndCrashes() throws IOException {
        Random random = new Random(1);
        List<String> sentMessages = new ArrayList<>();
        for (int run = 0; run < 4; run++) {
            try (Store store = new Store(directory)) {
                MessageStore messages = openMessages(store);
                for (int transaction = 0; transaction < 1_000; transaction++) {
                    assertThat(readAllMessages(messages)).isEqualTo(sentMessages);
                    if (random.nextInt(200) == 0) {
                        sentMessages.clear();
                        messages.resetSequences();
                    }
                    sentMessages.add("message " + run + " " + transaction + "x".repeat(random.nextInt(600)));
                    messages.appendMessage(sentMessages.getLast());
                    StoreFixtures.commitAndWait(store);
                }
                messages.resetSequences();
            }
        }
    }

    @Test
    @Timeout(60)
    void aResetFreesAllEarlierMessagesInTheBackground() throws Exception {
        try (Store store = new Store(directory)) {
            MessageStore messages = openMessages(store);
            IntStream.range(0, 1_100).forEach(_ -> messages.appendMessage("x".repeat(16_000)));
            messages.acknowledgeMessagesBefore(messages.getNextKey());
            messages.resetSequences();
            messages.appendMessage("new");
            StoreFixtures.commitAndWait(store);

            while (!store.getReader()
                    .queryRows(row -> MessageBlocks.splitBlock(row.getObject(1)), "SELECT text FROM messages LIMIT 2")
                    .equals(List.of(List.of("new")))) {
                Thread.sleep(20);
            }

            assertThat(readAllMessages(messages)).containsExactly("new");
        }
    }

    private static MessageStore openMessages(Store store) {
        return new MessageStore(store, SESSION, new SessionProperties(store, SESSION));
    }
}
