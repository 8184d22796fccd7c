/** What an operator runs before a node starts: the files for each host, and the checks of that host. */
package dev.mulberry.server.deployment;
