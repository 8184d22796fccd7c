# Damaged identifiers and rounded tick sizes loaded

A published list of 3,003 bonds had nine CUSIPs that a spreadsheet had changed. `instruments load` refused three, and made permanent
instruments of six: `55123Mar8`, `0612May7`, and some without their leading zeros. The right spelling of the first was then refused for its
letter case. A tick size of `0.003906`, which is 1/256 as a narrow column shows it, loaded too, and then refused the price 99.5.

The check judged each cell alone, by patterns for dates and numbers. `37833100` is a good symbol by any such pattern.

| Option | Result |
|---|---|
| More patterns, such as a month's name between digits | Closes two of the six, and no lost zero |
| Refuse a symbol whose length differs from most others | Refuses `UST10Y` beside CUSIPs, and misses `55123Mar8` |
| Refuse whatever becomes a valid CUSIP with zeros and capitals | Refuses a tenth of a venue's own serial numbers, which have the check digit by chance |
| **Find the schemes in use, and hold each symbol that resembles one to it** | Chosen. It also finds typing errors, and ISINs and SEDOLs |

A scheme is in use if over half of the symbols that resemble it have its check digit, in the file or at the venue. A file of very few serial
numbers can still pass that test by chance, one in five for a single number, and then needs `--accept-symbol`. That costs a repeated
command, where the opposite error is permanent.

An independent tester (a model) found that `1055128`, the CUSIP 001055128 without its zeros, loaded beside other CUSIPs. One in ten such numbers
has a SEDOL's check digit, and as the only symbol of that form it made SEDOLs a scheme in use. A symbol that is restored to a CUSIP now counts for no later scheme.

For tick sizes, comparing with the roundings of 1/2^n was considered, but 0.004 and 0.008 are both roundings and usable ticks. The rule
is instead that a whole price must be on the grid. A fraction states any other tick exactly, so no option is needed.
