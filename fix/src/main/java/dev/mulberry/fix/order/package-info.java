/** Orders, postings and quotes: their state, and their translation to and from the venue's requests and reports. */
package dev.mulberry.fix.order;
