/** What the commands share: the session, connection options, value converters and tables. */
package dev.mulberry.cli.base;
