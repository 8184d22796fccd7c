/** The gateway's durable state: a redo log in front of SQLite. */
package dev.mulberry.fix.store;
