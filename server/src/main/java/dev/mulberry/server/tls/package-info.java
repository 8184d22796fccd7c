/** The cluster's certificate authority, the files that hold secrets, and the TLS contexts built from them. */
package dev.mulberry.server.tls;
