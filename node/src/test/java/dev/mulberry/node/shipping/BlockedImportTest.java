package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeContext;
import org.junit.jupiter.api.Test;

/** Placement samples no load while a node of the site reports a catch-up. */
class BlockedImportTest {
    @Test
    void backlogIsACatchUpOnlyWhileItIsImported() {
        ThreeSites sites = new ThreeSites(1, 16);
        NodeContext node = sites.getShard(C).getNodeContext();
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, 1);

        node.getDisk().setImportPaused(true);
        sites.runLoad(3000, 1);
        sites.advanceMillis(10_000);
        assertThat(node.getHealth().isCatchingUp(sites.getMonotonicNanos())).isFalse();

        node.getDisk().setImportPaused(false);
        sites.advanceMillis(1000);
        assertThat(node.getHealth().isCatchingUp(sites.getMonotonicNanos())).isTrue();
    }
}
