/**
 * Virtual time, network, disks and clocks under production nodes. Everything runs on one thread from one event queue,
 * and every choice comes from one seeded generator, so a seed determines the whole run.
 */
package dev.mulberry.simulator.runtime;
