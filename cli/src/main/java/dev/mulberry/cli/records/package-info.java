/** Commands that read the history, orders, trades, positions and access logs, or bust a trade. */
package dev.mulberry.cli.records;
