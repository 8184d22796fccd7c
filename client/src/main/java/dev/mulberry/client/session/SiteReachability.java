package dev.mulberry.client.session;

import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.UnreachableSitesDecoder;

/** Turns the sets of unreachable sites, which each connection repeats, into one call of the listener per change. */
final class SiteReachability {
    private int unreachableSiteMask;

    void onUnreachableSites(Frame frame, SessionListener listener) {
        int siteMask = frame.decode(new UnreachableSitesDecoder()).siteMask();
        int changedSiteMask = siteMask ^ unreachableSiteMask;
        unreachableSiteMask = siteMask;
        for (int site : Protocol.listSites(changedSiteMask)) {
            listener.onSiteReachabilityChanged(site, (siteMask & (1 << site)) == 0);
        }
    }
}
