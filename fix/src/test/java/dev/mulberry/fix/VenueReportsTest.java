package dev.mulberry.fix;

import static dev.mulberry.fix.FixClient.getField;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Each test starts with an offer of 3,000 that a dealer has placed at site a, of which a trader has bought 30 at site
 * b.
 */
@Timeout(180)
class VenueReportsTest extends SharedVenueFixture {
    private static final String DROP_COPY = "50=DROPCOPY|";

    private String bond;
    private String dealerAccount;
    private FixClient dealer;
    private String fill;

    @BeforeEach
    void tradeOnce() throws Exception {
        bond = venue.addInstrument();
        dealerAccount = venue.addAccount(AccountRole.DEALER);
        dealer = venue.logOn(0, dealerAccount, "");
        dealer.sendRequest("D", "11=offer|54=2|40=2|44=99.5|38=3000|" + bond);
        dealer.expectMessage("35=8|11=offer|150=0");
        venue.buyAtAnyPrice(1, bond, 30);
        fill = dealer.expectMessage("35=8|150=F");
        dealer.expectMessage("35=AE");
    }

    @AfterEach
    void disconnectDealer() throws IOException {
        dealer.close();
    }

    @Test
    void aMassStatusOfTheAccountHasTheRequestsOfOtherSessions() throws Exception {
        String status = "35=8|150=I|39=1|38=3000|14=30|151=2970|584=q|911=1|912=Y|37=" + getField(fill, 37);
        try (FixClient other = venue.logOn(1, dealerAccount, "");
                FixClient viewer = venue.logOn(1, venue.addAccount(AccountRole.VIEWER), DROP_COPY);
                FixClient trader = venue.logOn(1, venue.addAccount(AccountRole.TRADER), DROP_COPY)) {
            String party = "|453=1|448=" + dealerAccount + "|447=D|452=24";
            other.sendMessage("AF", "584=q|585=8");
            other.expectMessage(status);
            viewer.sendMessage("AF", "584=q|585=8" + party);
            viewer.expectMessage(status);
            viewer.sendMessage("AF", "584=q|585=7");
            viewer.expectMessage(
                    "35=8|39=8|911=0|58=INVALID_ARGUMENT: an operator or viewer must name a Symbol or a PartyID");
            trader.sendMessage("AF", "584=q|585=1|" + bond);
            trader.expectMessage("35=8|39=8|911=0|58=UNKNOWN_TARGET: no order is open");
            trader.sendMessage("AF", "584=q|585=8" + party);
            trader.expectMessage("35=8|39=8|58=NOT_PERMITTED: only an operator or a viewer can select another account");
        }
    }

    @Test
    void noStatusIsOlderThanAReportBeforeIt() throws Exception {
        int orderCount = 600;
        try (FixClient trader = venue.logOn(0, venue.addAccount(AccountRole.TRADER), "")) {
            for (int index = 0; index < orderCount; index++) {
                trader.sendRequest("D", "11=" + index + "|54=1|40=2|44=90|38=10|" + bond);
            }
            for (int index = 0; index < orderCount; index++) {
                trader.expectMessage("150=0");
            }
            Set<String> cancelledIds = new HashSet<>();

            for (int round = 0; round < 10; round++) {
                trader.sendMessage("AF", "584=q|585=8");
                for (int index = round; index < orderCount; index += 30) {
                    trader.sendRequest("F", "11=cancel" + index + "|41=" + index + "|54=1|" + bond);
                }
                String message;
                do {
                    message = trader.receiveMessage();
                    if (message.contains("|150=4|")) {
                        cancelledIds.add(getField(message, 37));
                    } else if (message.contains("|150=I|")) {
                        assertThat(cancelledIds).doesNotContain(getField(message, 37));
                    }
                } while (!message.contains("|912=Y|"));
            }
        }
    }

    @Test
    void aMassStatusAppliesOrRefusesEveryCriterion() throws Exception {
        String otherBond = venue.addInstrument();
        for (String type : List.of("7", "8")) {
            for (String criterion : List.of("54=1", "1=BOOK", "167=CORP", "336=DAY")) {
                dealer.sendMessage("AF", "584=q|585=" + type + "|" + criterion);
                assertThat(dealer.expectMessage("150=I|39=8")).doesNotContain("UNKNOWN_TARGET");
            }
            dealer.sendMessage("AF", "584=q|585=" + type + "|" + otherBond);
            dealer.expectMessage("39=8|58=UNKNOWN_TARGET: no order is open");
            dealer.sendMessage("AF", "584=q|585=" + type + "|" + bond + "|167=CORP");
            dealer.expectMessage("39=1|911=1");
        }
    }

    @Test
    void aTradeCaptureRequestCanNameTheCounterpartysFirm() throws Exception {
        String firm = "firm-" + dealerAccount;
        String otherBond = venue.addInstrument();
        String traderAccount = venue.addAccount(AccountRole.TRADER);
        try (FixClient firmDealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER, firm), "");
                FixClient trader = venue.logOn(0, traderAccount, "")) {
            firmDealer.sendRequest("D", "11=offer|54=2|40=2|44=99|38=900|" + otherBond);
            firmDealer.expectMessage("150=0");
            trader.sendRequest("D", "11=buy|54=1|40=2|44=99|38=10|59=3|" + otherBond);
            String date = "|580=1|75=" + getField(trader.expectMessage("150=F"), 75);
            trader.expectMessage("35=AE");

            trader.sendMessage("AD", "568=firm|569=1|453=1|448=" + firm + "|447=D|452=1" + date);

            trader.expectMessage("35=AQ|750=0");
            trader.expectMessage("35=AE|568=firm|54=1|32=10");
            trader.expectMessage("35=AQ|750=1|748=1");
        }
    }

    @Test
    void aTradeCaptureRequestRepeatsTheSidesThatTheAccountMaySee() throws Exception {
        String date = "|580=1|75=" + getField(fill, 75);
        dealer.sendMessage("AD", "568=day|569=0" + date);
        dealer.expectMessage("35=AQ|568=day|750=0");
        dealer.expectMessage("35=AE|568=day|54=2|32=30|31=99.5|17=" + getField(fill, 17));
        dealer.expectMessage("35=AQ|568=day|750=1|748=1");
        dealer.sendMessage("AD", "568=past|569=1|580=1|75=20010101");
        dealer.expectMessage("35=AQ|750=0");
        dealer.expectMessage("35=AQ|750=1|748=0");
        dealer.sendMessage("AD", "568=side|569=1|54=1");
        dealer.expectMessage("35=AQ|568=side|750=2");
        try (FixClient viewer = venue.logOn(2, venue.addAccount(AccountRole.VIEWER), DROP_COPY)) {
            viewer.sendMessage("AD", "568=bond|569=1|" + bond + date);
            while (!viewer.receiveMessage().contains("|35=AQ|")) {
                // The drop copy may have started before the fill reached site c.
            }
            viewer.expectMessage("35=AE|568=bond|54=1");
            viewer.expectMessage("35=AE|568=bond|54=2");
            viewer.expectMessage("35=AQ|750=1|748=2");
        }
    }

    @Test
    void aBustIsReportedOnceAlsoAfterACrashAndToADropCopy() throws Exception {
        String bust = "35=8|150=H|32=30|31=99.5|58=BUSTED: wrong price|527=" + getField(fill, 527);
        try (FixClient viewer = venue.logOn(1, venue.addAccount(AccountRole.VIEWER), DROP_COPY);
                Session operator = venue.connectOperator(2)) {
            EventId fillId = EventId.parse(getField(fill, 527));
            operator.getPendingSites(fillId).get();
            operator.getReports()
                    .bustFill(fillId, "wrong price")
                    .getConfirmation()
                    .get();

            dealer.expectMessage(bust + "|11=offer|39=1|14=30|151=2970|19=" + getField(fill, 17));
            viewer.expectMessage(bust + "|54=1");
            viewer.expectMessage(bust + "|54=2");
        }
        venue.crashAndRestartGateway(0, 0);
        dealer.resumeSession(() -> venue.openSocket(0), FixVenue.PASSWORD_FIELD);
        dealer.expectMessage("35=A");
        dealer.expectMessage("35=8|150=I|11=none");
        dealer.sendMessage("AD", "568=day|569=0|580=1|75=" + getField(fill, 75));
        dealer.expectMessage("35=AQ|568=day|750=0");
        dealer.expectMessage("35=AQ|568=day|750=1|748=0");
    }

    @Test
    void aPartitionedSiteMarksItsMassStatusAndCapturesOnlyStableDays() throws Exception {
        String request = "568=day|569=0|580=1|75=" + getField(fill, 75);
        venue.getCluster().applyFault(new Fault(Fault.Kind.PARTITION, "c"));
        try {
            dealer.expectNews("148=SITE_UNREACHABLE c");
            dealer.sendMessage("AD", request);
            assertThat(dealer.expectMessage("35=AQ|568=day|750=2")).contains("|58=NOT_CAUGHT_UP");
            dealer.sendMessage("AF", "584=q|585=8");
            dealer.expectMessage("35=8|150=I|14=30|151=2970|911=1|58=SITE_UNREACHABLE c");
            dealer.sendMessage("AD", "568=past|569=0|580=1|75=20010101");
            dealer.expectMessage("35=AQ|568=past|750=0");
            dealer.expectMessage("35=AQ|568=past|750=1|748=0");
        } finally {
            venue.getCluster().applyFault(new Fault(Fault.Kind.HEAL, "c"));
        }

        do {
            dealer.sendMessage("AD", request);
        } while (getField(dealer.expectMessage("35=AQ|568=day"), 750).equals("2"));
        dealer.expectMessage("35=AE|568=day|32=30|17=" + getField(fill, 17));
        dealer.expectMessage("35=AQ|568=day|750=1|748=1");
    }

    @Test
    void anOperatorsCancelFromAnotherSiteIsReportedAsUnsolicited() throws Exception {
        String traderAccount = venue.addAccount(AccountRole.TRADER);
        try (FixClient trader = venue.logOn(1, traderAccount, "");
                Session operator = venue.connectOperator(2)) {
            trader.sendRequest("D", "11=bid|54=1|40=2|44=90|38=5|59=0|" + bond);
            trader.expectMessage("35=8|150=0");
            ReportFilter filter = ReportFilter.ALL.withInstrument(
                    operator.findInstrument(bond.substring(3)).get());
            List<OpenRequest> requests = List.of();
            while (requests.size() < 2) {
                requests = operator.getReports().listOpenRequests(filter).get().requests();
            }

            for (OpenRequest request : requests) {
                operator.getReports()
                        .cancelForAccount(request.owner().account(), request.instrument(), request.requestId())
                        .getCompletion()
                        .get();
            }

            dealer.expectMessage("35=8|11=offer|150=6");
            dealer.expectMessage("35=8|11=offer|150=4|14=30");
            // A resting order's cancel is final at once if its early copy reaches the order's site first.
            String report = trader.expectMessage("35=8|11=bid|14=0");
            if (report.contains("|150=6|")) {
                report = trader.expectMessage("35=8|11=bid|14=0");
            }
            assertThat(report).contains("|150=4|");
        }
    }
}
