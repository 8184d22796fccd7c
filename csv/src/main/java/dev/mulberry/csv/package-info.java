/** Reads CSV files as spreadsheets and people save them. */
package dev.mulberry.csv;
