/** Where a host keeps the continuity records of its nodes. */
package dev.mulberry.server.continuity;
