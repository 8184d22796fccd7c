package dev.mulberry.node.runtime;

import dev.mulberry.protocol.Protocol;
import java.util.regex.Pattern;

/** Node identifiers, packed into an {@code int} as the site and the node's number there, and their names (a1, b2). */
public final class NodeId {
    public static final int NONE = -1;
    public static final int MAX_SITE_COUNT = Protocol.MAX_SITE_COUNT;
    public static final int MAX_NUMBER = 255;

    private static final int SITE_SHIFT = 8;
    private static final Pattern NAME = Pattern.compile("[a-c][1-9][0-9]{0,2}");

    /** One more than the largest node id: the length of an array indexed by node id. */
    public static final int LIMIT = MAX_SITE_COUNT << SITE_SHIFT;

    private NodeId() {}

    public static int of(int site, int number) {
        if (site < 0 || site >= MAX_SITE_COUNT || number < 1 || number > MAX_NUMBER) {
            throw new IllegalArgumentException(
                    "site must be 0 to 2 and node number 1 to " + MAX_NUMBER + ": site=" + site + " number=" + number);
        }
        return site << SITE_SHIFT | number;
    }

    public static int getSite(int nodeId) {
        return nodeId >>> SITE_SHIFT;
    }

    public static int getNumber(int nodeId) {
        return nodeId & MAX_NUMBER;
    }

    public static int parseName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "node name '" + name + "' must be a site letter (a, b or c) and a number, such as a1");
        }
        return of(parseSiteName(name.substring(0, 1)), Integer.parseInt(name.substring(1)));
    }

    public static String formatName(int nodeId) {
        return formatSiteName(getSite(nodeId)) + getNumber(nodeId);
    }

    public static int parseSiteName(String name) {
        int site = name.length() == 1 ? name.charAt(0) - 'a' : -1;
        if (site < 0 || site >= MAX_SITE_COUNT) {
            throw new IllegalArgumentException("site name '" + name + "' must be a, b or c");
        }
        return site;
    }

    public static String formatSiteName(int site) {
        return Protocol.formatSite(site);
    }
}
