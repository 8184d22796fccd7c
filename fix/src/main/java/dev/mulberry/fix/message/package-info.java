/** Framing, parsing, validation and formatting of FIX 4.4 messages. */
package dev.mulberry.fix.message;
