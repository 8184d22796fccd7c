/** The list of open requests, and the operator's cancel of one of them. */
package dev.mulberry.engine.report;
