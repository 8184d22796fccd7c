package dev.mulberry.engine.site;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

/** Arithmetic on the site numbers 0, 1 and 2, and on sets of them held as bit masks. */
public final class Sites {
    public static final int EMPTY_SET = 0;
    public static final int ALL = 0b111;

    private Sites() {}

    /** Returns the lower of the two other sites, which inherits the roles of {@code site} if it is retired. */
    public static int getFirstPeer(int site) {
        return site == 0 ? 1 : 0;
    }

    public static int getSecondPeer(int site) {
        return site == 2 ? 1 : 2;
    }

    public static int getThirdSite(int firstSite, int secondSite) {
        return MAX_SITE_COUNT - firstSite - secondSite;
    }

    public static int toSet(int site) {
        return 1 << site;
    }

    public static int getPeerSet(int site) {
        return ALL & ~toSet(site);
    }

    public static boolean contains(int sites, int site) {
        return (sites & toSet(site)) != 0;
    }
}
