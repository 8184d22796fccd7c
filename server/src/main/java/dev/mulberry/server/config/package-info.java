/** The cluster's TOML file, which every node and every operator command reads, and the sizes derived from it. */
package dev.mulberry.server.config;
