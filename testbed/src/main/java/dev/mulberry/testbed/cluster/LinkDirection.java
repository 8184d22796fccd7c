package dev.mulberry.testbed.cluster;

import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The traffic from one site to another. */
public record LinkDirection(int sourceSite, int destinationSite) {
    private static final Pattern TARGET = Pattern.compile("([a-c])(?:([->])(?!\\1)([a-c]))?");

    /** Returns the directions named by a site ({@code c}), a link ({@code a-b}) or one direction ({@code a>b}). */
    static List<LinkDirection> parseTarget(String target) {
        Matcher matcher = TARGET.matcher(target);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "target '" + target + "' must be a site (c), a link (a-b) or one direction of a link (a>b)");
        }
        int site = NodeId.parseSiteName(matcher.group(1));
        IntStream otherSites = matcher.group(3) == null
                ? IntStream.range(0, NodeId.MAX_SITE_COUNT).filter(otherSite -> otherSite != site)
                : IntStream.of(NodeId.parseSiteName(matcher.group(3)));
        boolean oneWay = ">".equals(matcher.group(2));
        return otherSites
                .mapToObj(otherSite -> new LinkDirection(site, otherSite))
                .flatMap(direction -> oneWay ? Stream.of(direction) : Stream.of(direction, direction.getReverse()))
                .toList();
    }

    LinkDirection getReverse() {
        return new LinkDirection(/* sourceSite= */ destinationSite, /* destinationSite= */ sourceSite);
    }
}
