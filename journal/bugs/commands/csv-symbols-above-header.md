# A sorted list of symbols lost the rows above its header

**Found by.** An independent tester (a model).

**Symptom.** `instruments load` of `AAPL`, `GILT5Y`, `symbol`, `UST10Y`, one per line, loaded only the last and exited with 0.

**Cause.** Every row with one value counted as a title.

**Fix.** Such a row is an error if it is a valid data row, unless an empty row or a rule separates it from the header, or it has three
lower-case letters in a row and no symbol below has. Refusing every valid symbol was rejected, because any title of up to 16 characters is one.
`Apple` above symbols in upper case still reads as a title: it has the same form as `Bonds`. Both load commands therefore name each row that they skip
(`VenueSessionTest.loadNamesEachRowThatItSkipsAboveTheHeader`).

**Test.** `CsvFileTest.refusesARowOfOneValueAboveTheHeader`.

**Cost.** A short title that is spelled like the symbols needs an empty row below it.
