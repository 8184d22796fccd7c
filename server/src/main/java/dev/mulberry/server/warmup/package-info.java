/** Compiles the order path before the first real order arrives. */
package dev.mulberry.server.warmup;
