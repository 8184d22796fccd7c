/** The Logback configuration of every Mulberry process. */
package dev.mulberry.server.log;
