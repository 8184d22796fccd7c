package dev.mulberry.client.model;

import java.util.List;

/**
 * The newest selected records of one node's access log.
 *
 * @param records JSON objects, oldest first. See docs/operating/order-record.md
 * @param truncated whether older records were selected too
 * @param droppedCount how many records of any account the node dropped in the period that it searched
 */
public record AccessLogPage(List<String> records, boolean truncated, long droppedCount) {}
