package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.NodeId;
import java.util.List;

/** A leader's links to the other two sites. */
record SiteLinkPair(SiteLink first, SiteLink second) {
    static SiteLinkPair createLinks(int localSite, long sessionId, long nowNanos) {
        return new SiteLinkPair(
                new SiteLink((localSite + 1) % NodeId.MAX_SITE_COUNT, sessionId, nowNanos),
                new SiteLink((localSite + 2) % NodeId.MAX_SITE_COUNT, sessionId, nowNanos));
    }

    List<SiteLink> toList() {
        return List.of(first, second);
    }

    SiteLink getLink(int remoteSite) {
        return first.getSite() == remoteSite ? first : second;
    }

    /** Returns the link to the site that is neither the local one nor {@code remoteSite}. */
    SiteLink getThirdSiteLink(int remoteSite) {
        return first.getSite() == remoteSite ? second : first;
    }
}
