/** The CSV files of instruments, accounts and counterparties that an operator loads. */
package dev.mulberry.cli.reference;
