/** Socket code that the client library shares with the server. It is not part of the library's API. */
package dev.mulberry.transport;
