package dev.mulberry.fix.order;

import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.NoPartyIDs;
import quickfix.field.NoPartySubIDs;
import quickfix.field.PartyID;
import quickfix.field.PartyIDSource;
import quickfix.field.PartyRole;
import quickfix.field.PartySubID;
import quickfix.field.PartySubIDType;

/**
 * The Account, Parties and route of an order or quote, which its reports repeat. The venue never sees them. Stored as
 * JSON.
 */
record Booking(
        String account, List<Party> parties, @Nullable Route route) {
    private static final String FIRM_SUB_ID_TYPE = "1";

    record Party(String id, String idSource, String role, List<SubId> subIds) {
        OutboundFields formatEntry() {
            return new OutboundFields()
                    .set(PartyID.FIELD, id)
                    .set(PartyIDSource.FIELD, idSource)
                    .set(PartyRole.FIELD, role)
                    .setGroup(
                            NoPartySubIDs.FIELD,
                            subIds.stream().map(SubId::formatEntry).toList());
        }
    }

    record SubId(String id, String type) {
        OutboundFields formatEntry() {
            return new OutboundFields().set(PartySubID.FIELD, id).set(PartySubIDType.FIELD, type);
        }
    }

    /** Returns null if {@code message} has none of the three. */
    static @Nullable Booking parseBooking(InboundMessage message) {
        Route route = Route.reverse(message);
        if (route == null && !message.hasField(Account.FIELD) && !message.hasField(NoPartyIDs.FIELD)) {
            return null;
        }
        return new Booking(
                message.getText(Account.FIELD),
                message.listEntries(NoPartyIDs.FIELD).stream()
                        .map(Booking::parseParty)
                        .toList(),
                route);
    }

    static @Nullable Route getRoute(@Nullable Booking booking) {
        return booking == null ? null : booking.route();
    }

    /** Returns whether this booking states anything other than {@code previous}. */
    boolean contradicts(@Nullable Booking previous) {
        return previous == null
                || (!account.isEmpty() && !account.equals(previous.account()))
                || (!parties.isEmpty() && !parties.equals(previous.parties()))
                || (route != null && !route.equals(previous.route()));
    }

    /** Returns whether {@code message} has other Parties than {@code booking}, whatever their order. */
    static boolean changesParties(InboundFields message, @Nullable Booking booking) {
        Set<Party> parties = message.listEntries(NoPartyIDs.FIELD).stream()
                .map(Booking::parseParty)
                .collect(Collectors.toSet());
        return !parties.isEmpty() && (booking == null || !parties.equals(Set.copyOf(booking.parties())));
    }

    /** Returns the client's Account, or else the id of its venue account. */
    static String formatAccount(@Nullable Booking booking, int venueAccountId) {
        return booking == null || booking.account().isEmpty() ? Integer.toString(venueAccountId) : booking.account();
    }

    /** Returns the client's parties, followed by the counterparty of {@code fill} as the contra firm. */
    static List<OutboundFields> formatParties(@Nullable Booking booking, @Nullable Fill fill) {
        List<OutboundFields> entries = new ArrayList<>();
        if (booking != null) {
            booking.parties().forEach(party -> entries.add(party.formatEntry()));
        }
        if (fill != null && fill.counterpartyAccountId() != null) {
            String firm = Objects.requireNonNullElse(fill.counterpartyFirm(), "");
            SubId firmId = new SubId(OutboundFields.replaceUnprintable(firm), FIRM_SUB_ID_TYPE);
            entries.add(new OutboundFields()
                    .set(PartyID.FIELD, fill.counterpartyAccountId())
                    .set(PartyIDSource.FIELD, PartyIDSource.PROPRIETARY_CUSTOM_CODE)
                    .set(PartyRole.FIELD, PartyRole.CONTRA_FIRM)
                    .setGroup(NoPartySubIDs.FIELD, firm.isEmpty() ? List.of() : List.of(firmId.formatEntry())));
        }
        return entries;
    }

    private static Party parseParty(InboundFields entry) {
        return new Party(
                entry.getText(PartyID.FIELD),
                entry.getText(PartyIDSource.FIELD),
                entry.getText(PartyRole.FIELD),
                entry.listEntries(NoPartySubIDs.FIELD).stream()
                        .map(subId -> new SubId(subId.getText(PartySubID.FIELD), subId.getText(PartySubIDType.FIELD)))
                        .toList());
    }
}
