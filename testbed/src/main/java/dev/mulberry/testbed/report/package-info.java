/** Turns a checked record into {@code report.json}, {@code report.html}, {@code fills.csv} and a terminal summary. */
package dev.mulberry.testbed.report;
