package dev.mulberry.fix.order;

import dev.mulberry.protocol.ClientReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the client's identifiers of a FIX order or quote into the texts that the venue records. */
final class ClientReferences {
    private ClientReferences() {}

    /**
     * FIX sets no limit on these fields, so a text that the venue cannot record is shortened instead of being refused.
     */
    static ClientReference createReference(String clientOrderId, @Nullable Booking booking) {
        return booking == null
                ? ClientReference.ofUncheckedTexts(clientOrderId, "", "")
                : ClientReference.ofUncheckedTexts(
                        clientOrderId,
                        booking.account(),
                        booking.parties().stream()
                                .map(ClientReferences::formatParty)
                                .collect(Collectors.joining(";")));
    }

    /** Returns {@code PartyRole:PartyIDSource:PartyID}, and {@code /PartySubIDType:PartySubID} for each sub-id. */
    private static String formatParty(Booking.Party party) {
        return party.role() + ":" + party.idSource() + ":" + escapeSeparators(party.id())
                + party.subIds().stream()
                        .map(subId -> "/" + subId.type() + ":" + escapeSeparators(subId.id()))
                        .collect(Collectors.joining());
    }

    private static String escapeSeparators(String id) {
        return id.replace("\\", "\\\\").replace(";", "\\;").replace("/", "\\/");
    }
}
