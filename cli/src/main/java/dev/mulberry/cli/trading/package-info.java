/** Commands that send requests or show a book. */
package dev.mulberry.cli.trading;
