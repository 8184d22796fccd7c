/** The events of an origin log and their encoding, which is the same in imports, between sites and in history files. */
package dev.mulberry.engine.event;
