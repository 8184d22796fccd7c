package dev.mulberry.client.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.TradeQueryEncoder;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a list of trades or open requests. A trader or dealer gets only its own in any case.
 *
 * @param account empty for all
 * @param firm empty for all. A trade matches if the firm is on either side
 * @param instrument null for all
 */
public record ReportFilter(
        String account, String firm, @Nullable Instrument instrument) {
    public static final ReportFilter ALL = new ReportFilter("", "", null);

    public ReportFilter {
        requireEncodable("account", account);
        requireEncodable("firm", firm);
    }

    public ReportFilter withAccount(String newAccount) {
        return new ReportFilter(newAccount, firm, instrument);
    }

    public ReportFilter withFirm(String newFirm) {
        return new ReportFilter(account, newFirm, instrument);
    }

    public ReportFilter withInstrument(Instrument newInstrument) {
        return new ReportFilter(account, firm, newInstrument);
    }

    /**
     * Returns whether {@code party} is a side of a trade that was asked for. The counterparty of a trader or dealer
     * never is.
     */
    public boolean selectsParty(Party party) {
        return !party.account().isEmpty()
                && (account.isEmpty() || account.equals(party.account()))
                && (firm.isEmpty() || firm.equals(party.firm()));
    }

    public int getInstrumentId() {
        return instrument == null ? Protocol.ALL_INSTRUMENTS : instrument.id();
    }

    /** Returns the shards that can hold a match. */
    public List<Integer> listShards(int shardCount) {
        return instrument == null ? IntStream.range(0, shardCount).boxed().toList() : List.of(instrument.shard());
    }

    private static void requireEncodable(String parameter, String name) {
        if (name.getBytes(UTF_8).length > TradeQueryEncoder.accountLength() || name.indexOf('\0') >= 0) {
            throw new IllegalArgumentException(parameter + " must have at most " + TradeQueryEncoder.accountLength()
                    + " bytes in UTF-8, and no zero byte");
        }
    }
}
