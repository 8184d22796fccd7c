package dev.mulberry.fix.order;

import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.protocol.Protocol;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import quickfix.field.Headline;
import quickfix.field.LinesOfText;
import quickfix.field.MsgType;
import quickfix.field.Text;

/** The sites that a dealer's site cannot reach, and the messages that tell the dealer. */
final class SiteNotices {
    private final Set<Integer> unreachableSites = new TreeSet<>();
    private final Set<Integer> notifiedSites = new TreeSet<>();

    /** Returns the News about the change. */
    OutboundMessage recordChange(int site, boolean reachable) {
        if (reachable) {
            unreachableSites.remove(site);
        } else {
            unreachableSites.add(site);
        }
        notifiedSites.add(site);
        return describeSite(site);
    }

    /** Returns the latest News about each site that has had one on this connection. */
    List<OutboundMessage> describeNotifiedSites() {
        return notifiedSites.stream().map(this::describeSite).toList();
    }

    /** The News is not stored, because a resend would bring an earlier connection's outdated ones. */
    private OutboundMessage describeSite(int site) {
        boolean reachable = !unreachableSites.contains(site);
        String name = Protocol.formatSite(site);
        String text = reachable
                ? "site " + name + " has caught up"
                : "site " + name + " may still fill postings and quotes at their previous terms, and cancelled ones";
        return OutboundMessage.ofType(MsgType.NEWS)
                .excludeFromResends()
                .set(Headline.FIELD, (reachable ? "SITE_REACHABLE " : "SITE_UNREACHABLE ") + name)
                .setGroup(LinesOfText.FIELD, List.of(new OutboundFields().set(Text.FIELD, text)));
    }

    List<Integer> listUnreachableSites() {
        return List.copyOf(unreachableSites);
    }

    /** Returns the Text of an answer that changes a posting, which is empty while all sites are reachable. */
    String describePendingSites() {
        return unreachableSites.isEmpty()
                ? ""
                : unreachableSites.stream()
                        .map(site -> "site " + Protocol.formatSite(site))
                        .collect(
                                Collectors.joining(" and ", "not final at ", ", which may fill at the previous terms"));
    }
}
