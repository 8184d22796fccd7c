/** How sessions share the gateway's event loop and heap, and when their steps commit. */
package dev.mulberry.fix.loop;
