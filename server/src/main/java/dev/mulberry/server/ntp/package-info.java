/** The UDP client that samples the NTP servers named in the configuration. It never sets the system clock. */
package dev.mulberry.server.ntp;
