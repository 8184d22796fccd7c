/** Price-time matching of orders against this site's shares, and the table of the orders that wait at this site. */
package dev.mulberry.engine.matching;
