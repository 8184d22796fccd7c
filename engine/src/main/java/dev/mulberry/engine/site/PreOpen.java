package dev.mulberry.engine.site;

import dev.mulberry.engine.state.StateStore;

/** Whether the venue's halt admits postings. A pre-open is such a halt, so matching needs no check of its own. */
public final class PreOpen {
    public static final int FIRST_RULES_VERSION = 6;

    private boolean active;

    /** What the last event said. It lags while the shard can log none. */
    private boolean logged;

    PreOpen(StateStore store) {
        store.addScalar("preOpen.active", () -> active ? 1 : 0, value -> active = value != 0);
        store.addScalar("preOpen.logged", () -> logged ? 1 : 0, value -> logged = value != 0);
    }

    public boolean isActive() {
        return active;
    }

    public void setActive(boolean newActive) {
        active = newActive;
    }

    public boolean isEventDue() {
        return active != logged;
    }

    public void markLogged() {
        logged = active;
    }
}
