/**
 * A deterministic simulator that runs production nodes and client sessions on virtual time.
 * {@link dev.mulberry.simulator.Simulation} is the scripting interface; {@code search} drives it from random seeds.
 */
package dev.mulberry.simulator;
