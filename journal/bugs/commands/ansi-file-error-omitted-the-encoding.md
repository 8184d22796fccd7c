# The error for a file in Windows-1252 did not name the encoding

Found by an independent tester (a model). Excel's plain CSV with the firm `Zürcher Föhrenbank` got the rule for firms' names as its error.

**Cause.** The reader replaces invalid UTF-8, and the replacement then failed another check.

**Fix.** Such a character in a column that is read is an error that names the column, the encoding and the remedy. An ignored column may still have one. Guessing the code page would make a wrong name permanent.

**Test.** `CsvFileTest.namesTheEncodingUnlessOnlyAnIgnoredColumnIsNotUtf8`.
