/** The system calls that the JDK does not offer. */
package dev.mulberry.server.os;
