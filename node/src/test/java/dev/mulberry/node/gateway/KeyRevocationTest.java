package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.KeyRevocation;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyRevocationTest extends VenueFixture {
    @Test
    void eachAuthenticatedSessionIsSentEachRevocationOnce() {
        NodeContext node = venue.getNode(NodeId.parseName("a2"));
        KeyRevocation first = new KeyRevocation("first", "");
        node.setKeyRevocations(() -> List.of(first));
        FakeClient anonymous = venue.openConnection("a2");
        FakeClient later = venue.connect("a2", "trader-2");
        assertThat(later.revokedKeyHashes).containsExactly("first");

        node.setKeyRevocations(() -> List.of(first, new KeyRevocation("second", "")));
        venue.runMillis(1000);

        assertThat(later.revokedKeyHashes).containsExactly("first", "second");
        assertThat(trader.revokedKeyHashes).containsExactly("first", "second");
        assertThat(anonymous.revokedKeyHashes).isEmpty();
    }
}
