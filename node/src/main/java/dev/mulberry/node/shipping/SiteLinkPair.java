package dev.mulberry.node.shipping;

import dev.mulberry.engine.site.Sites;
import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.stream.Stream;

/** A leader's links to the other two sites. */
record SiteLinkPair(SiteLink first, SiteLink second) {
    static SiteLinkPair createLinks(int localSite, long sessionId, long nowNanos) {
        int firstSite = Sites.getFirstPeer(localSite);
        int secondSite = Sites.getSecondPeer(localSite);
        List<ContactTime> contactTimes = Stream.generate(() -> new ContactTime(nowNanos))
                .limit(NodeId.MAX_SITE_COUNT)
                .toList();
        return new SiteLinkPair(
                new SiteLink(firstSite, secondSite, contactTimes, sessionId, nowNanos),
                new SiteLink(secondSite, firstSite, contactTimes, sessionId, nowNanos));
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
