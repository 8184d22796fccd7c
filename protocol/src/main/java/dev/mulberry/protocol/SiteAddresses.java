package dev.mulberry.protocol;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The text format of {@code LogonAccepted.otherSites}: for each site, the client addresses of some of its nodes. */
public final class SiteAddresses {
    private static final Pattern ADDRESS = Pattern.compile("(.+):([0-9]{1,5})");

    private SiteAddresses() {}

    public static String formatSites(List<List<InetSocketAddress>> sites) {
        return sites.stream()
                .map(site -> site.stream()
                        .map(address -> address.getHostString() + ":" + address.getPort())
                        .collect(Collectors.joining(",")))
                .collect(Collectors.joining(";"));
    }

    /** Returns unresolved addresses, or throws {@link MalformedFrameException}. */
    public static List<List<InetSocketAddress>> parseSites(String text) {
        return Arrays.stream(text.split(";", -1))
                .filter(site -> !site.isEmpty())
                .map(site -> Arrays.stream(site.split(",", -1))
                        .map(SiteAddresses::parseAddress)
                        .toList())
                .toList();
    }

    private static InetSocketAddress parseAddress(String text) {
        Matcher matcher = ADDRESS.matcher(text);
        if (!matcher.matches()) {
            throw new MalformedFrameException("otherSites has the address '" + text + "', expected host:port");
        }
        int port = MessageBounds.checkField(
                "a port in otherSites", Integer.parseInt(matcher.group(2)), 1, Character.MAX_VALUE);
        return InetSocketAddress.createUnresolved(matcher.group(1), port);
    }
}
