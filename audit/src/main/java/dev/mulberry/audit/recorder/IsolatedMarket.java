package dev.mulberry.audit.recorder;

import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Secrets;
import java.util.List;

/** One instrument with a dealer and a trader of its own, for trading that the main load must not meet. */
record IsolatedMarket(Instrument instrument, AccountDefinition dealer, AccountDefinition trader) {
    static IsolatedMarket create(Session operator, String namePrefix) {
        String symbol = namePrefix + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
        AccountDefinition dealer =
                new AccountDefinition(symbol + "-dealer", AccountRole.DEALER, Secrets.generateSecret());
        AccountDefinition trader =
                new AccountDefinition(symbol + "-trader", AccountRole.TRADER, Secrets.generateSecret());
        Administration administration = new Administration(operator);
        administration.loadInstruments(List.of(symbol)).join();
        administration.loadAccounts(List.of(dealer, trader)).join();
        return new IsolatedMarket(operator.findInstrument(symbol).join(), dealer, trader);
    }

    static SessionOptions createOptions(AccountDefinition account) {
        return SessionOptions.of(account.name(), account.secret());
    }
}
