package dev.mulberry.client.model;

import org.jspecify.annotations.Nullable;

/**
 * What one site knows of a fill's bust.
 *
 * @param bustId the bust's event, or null while the site has none
 * @param confirmed whether the bust survives the loss of a site
 */
public record BustStatus(
        EventId fillId,
        int instrumentId,
        long price,
        long quantity,
        @Nullable EventId bustId,
        boolean confirmed) {}
