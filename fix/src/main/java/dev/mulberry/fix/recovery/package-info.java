/** What a session needs across its connections. */
package dev.mulberry.fix.recovery;
