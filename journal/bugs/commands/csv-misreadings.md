# An ignored column was loaded, and an unclosed quote hid rows

**Found by.** An independent tester (a model).

**Symptom.** `--ignore-column max_quantity` removed an account's limit. A quote without its end dropped all later rows. Both exited with 0.

**Cause.** Ignored columns were only added to the permitted ones. The CSV library accepts an unclosed quote by default.

**Fix.** Ignored columns read as absent, and every CSV file with an unclosed quote is an error.

**Test.** `VenueSessionTest.anIgnoredColumnIsNotLoaded` and `CsvFileTest.refusesAnUnclosedQuoteThatWouldHideTheLaterRows`.

**Cost.** None.
