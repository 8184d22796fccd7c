package dev.mulberry.fix.order;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Reason;
import java.util.concurrent.CompletableFuture;
import quickfix.field.MassStatusReqType;
import quickfix.field.NoPartyIDs;
import quickfix.field.PartyID;
import quickfix.field.PartyRole;

/** Reads the Symbol and the Parties that narrow a request for open orders or trades. */
final class ReportFilters {
    private static final String FIRM_ROLE = "1";
    private static final String ACCOUNT_ROLE = "24";

    private ReportFilters() {}

    /** A Symbol narrows an OrderMassStatusRequest of any type. */
    static boolean isStatusOfOneInstrument(InboundMessage request) {
        return !request.getSymbol().isEmpty()
                || request.getText(MassStatusReqType.FIELD).equals(Answers.ONE_SECURITY);
    }

    static CompletableFuture<ReportFilter> parseFilter(Session venue, InboundMessage request, boolean hasSymbol)
            throws RequestRefusal {
        ReportFilter filter = parseParties(request);
        return hasSymbol
                ? venue.findInstrument(request.parseSymbol()).thenApply(filter::withInstrument)
                : CompletableFuture.completedFuture(filter);
    }

    private static ReportFilter parseParties(InboundMessage request) throws RequestRefusal {
        ReportFilter filter = ReportFilter.ALL;
        for (InboundFields party : request.listEntries(NoPartyIDs.FIELD)) {
            party.requireValue(PartyRole.FIELD, "PartyRole must be 1 (firm) or 24 (account)", FIRM_ROLE, ACCOUNT_ROLE);
            boolean isFirm = party.getText(PartyRole.FIELD).equals(FIRM_ROLE);
            String name = party.getText(PartyID.FIELD);
            if (name.isEmpty() || !(isFirm ? filter.firm() : filter.account()).isEmpty()) {
                throw new RequestRefusal(Reason.INVALID_ARGUMENT, "Parties must name at most one firm and one account");
            }
            try {
                filter = isFirm ? filter.withFirm(name) : filter.withAccount(name);
            } catch (IllegalArgumentException e) {
                throw new RequestRefusal(Reason.INVALID_ARGUMENT, "PartyID: " + e.getMessage());
            }
        }
        return filter;
    }
}
