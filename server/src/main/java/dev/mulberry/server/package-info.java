/** The node process: it gives the I/O-free logic of a node its threads, sockets, files and clocks. */
package dev.mulberry.server;
