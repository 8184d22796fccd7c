/** Commands that set up, run, inspect, back up and restore nodes, sites and FIX gateways. */
package dev.mulberry.cli.operations;
