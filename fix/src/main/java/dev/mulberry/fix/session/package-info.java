/** The FIX 4.4 session protocol: logon, sequence numbers, heartbeats, resends and logout. */
package dev.mulberry.fix.session;
