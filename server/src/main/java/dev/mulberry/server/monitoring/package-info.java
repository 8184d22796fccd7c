/** Prometheus metrics and health endpoints. */
package dev.mulberry.server.monitoring;
