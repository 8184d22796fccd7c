package dev.mulberry.node.backup;

/** The site lacks something that the backup needs. A later attempt, or another site, may have it. */
public final class SiteBehindException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    SiteBehindException(String message) {
        super(message);
    }
}
