/** What a session needs to resume after a lost connection or a restore of the gateway's directory. */
package dev.mulberry.fix.recovery;
