package dev.mulberry.node.shipping;

/**
 * Another site's view of the asking site, taken after the asking leadership began.
 *
 * @param senderIncarnation the incarnation of the site that answers
 */
record RollbackAnswer(int senderIncarnation, SiteProgress view) {}
