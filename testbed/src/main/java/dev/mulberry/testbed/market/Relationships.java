package dev.mulberry.testbed.market;

/** Which accounts of a schedule, by index, trade with each other. */
public enum Relationships {
    ALL_ALLOWED,

    /** Each dealer is a firm, consecutive traders share one, and each dealer blocks every twentieth of those. */
    SOME_BLOCKED;

    private static final int TRADERS_PER_FIRM = 20;
    private static final int FIRMS_PER_BLOCK = 20;

    public static Relationships of(boolean hasVenueControls) {
        return hasVenueControls ? SOME_BLOCKED : ALL_ALLOWED;
    }

    public static int getClientFirm(int traderAccount) {
        return traderAccount / TRADERS_PER_FIRM;
    }

    public boolean isBlocked(int dealerAccount, int traderAccount) {
        return this == SOME_BLOCKED && (dealerAccount + getClientFirm(traderAccount)) % FIRMS_PER_BLOCK == 0;
    }
}
