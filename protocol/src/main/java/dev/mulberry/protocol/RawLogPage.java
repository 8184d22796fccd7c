package dev.mulberry.protocol;

import org.agrona.DirectBuffer;

/**
 * Consecutive events of one origin log in the nodes' own encoding, for a backup.
 *
 * @param events empty if the site's log ends before the requested index
 * @param lastHash the log's running hash at the last of them
 */
public record RawLogPage(DirectBuffer events, long lastHash) {}
