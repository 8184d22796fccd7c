# Reference data that shares its pages

## Problem

Each change of instruments or accounts copied the whole table and its map of names. At a million instruments, every load that was ever made added 85 ms
to each start. `changes` replayed the log for each page of 2,000 rows, and sent every row to the command line, which applied the filter.

## Options

| Option | Verdict |
|---|---|
| A persistent map from a library | Several cache misses per lookup, and a gateway looks up every order's instrument |
| **Pages of 1,024 rows, and one map of names for all versions** | Chosen. Names are permanent and ids dense, so a version ignores the ids beyond its size |
| A snapshot of the derived state | Not built. A node needs the whole log anyway, to serve other sites, backups and `changes`, and most nodes of a large site have no copy on disk. A replay now costs about what reading that log does |

The firms' lists of accounts were rebuilt for each change too, and are now updated.

A row of `changes` names the value that it replaces, so a cursor cannot be a position alone. The node keeps the replay of the last four listings,
under their filter and row count. The command's first argument keeps its meaning, so earlier clients gain as well.

## Numbers

Allocated bytes in `ReferenceDataCostTest`:

| Instruments, and accounts | 100 loads of one instrument, its rules and one account | Listing all rows |
|---|---|---|
| 5,000 | 7.5 MB | 5.0 MB |
| 50,000 | 8.0 MB | 56.7 MB |

A start therefore still grows with the number of changes, by about 25 KB of allocation for each small one, but no longer with the size of the tables.
