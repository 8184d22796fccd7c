# Numbers, headers, prices and dates in their usual forms were refused

**Found by.** A model that used the product as an operator and a trader would.

**Symptom.** CSV files with `"1,000"`, `"5,000,000"`, `1E+06` or an `ISIN` header did not load. `--price 99-16` and `--since 2027-01-09` failed with
the text of a Java exception, as did a bad currency and some bad paths.

**Cause.** The CSV reader avoided guesses by refusing every thousands separator and every exponent that omits digits, although few such values are ambiguous.
Options used picocli's default converters, and errors embedded their cause's `toString()`.

**Fix.** Each form with one reading is accepted, and the others get a message with the value and the fix.

| Input | Decision | Reason |
|---|---|---|
| `5,000,000`, `5.000.000`, `1 000`, `1,000.00` | Accepted | No locale reads them otherwise |
| `"1,000"` as an integer | Accepted in a comma-separated file, unless the row has a decimal comma | Locales with a decimal comma normally save semicolons. Rows are streamed, so other rows are no evidence |
| `1.000` as an integer | Refused | It is 1 or 1000 |
| `1E+06`, `2.5E+06` | Accepted below 1E+11 | Programs shorten round numbers so. Nothing in the text can prove that a custom format did not round it |
| `1.00E+06`, `1.23E+06`, `1E+15` | Refused | A spreadsheet's scientific format saves 1,004,000 as the first, and its general format rounds long ids. Accepting every exponent was rejected for that reason |
| An `ISIN` or `CUSIP` header | The symbol column, if there is no `symbol`; an error if there are both | The header also declares the scheme, so a single `37833100` is now known to have lost its zero |
| `99-16`, `99-16+`, `99-162` | Accepted, with the third digit in eighths | The cash Treasury notation. Every value is a multiple of 1/256, which has exactly 8 decimals |
| `99-5` | Refused | It is `99-05` or a mistyped decimal |
| A date | The start of the UTC day for `--since`; refused for `--through` and `--start-at` | An export through a date could end at either midnight, or at the close |

**Test.** `CsvFileTest`, `ReferenceFilesTest` and `OptionValueTest`, which gives a bad value to every option of every command.

**Cost.** The header search reads up to 101 rows with each of four separators, instead of stopping at the header.
