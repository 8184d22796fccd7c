/** Cancels, mass cancels and the sweep that ends their targets. See journal/decisions/mass-cancel-on-arrival.md. */
package dev.mulberry.engine.cancel;
