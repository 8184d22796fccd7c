/** The client library as calls and answers in JSON Lines, which docs/integrating/json-session.md specifies. */
package dev.mulberry.cli.json;
