# A message about an accounts file quoted a secret

**Found by.** An independent tester (a model). `accounts load` printed "skipped 'a-2;trader;SECRET' as a title".

**Cause.** A row with another separator than the header's is one value, and single values were quoted. Below the header, the error for an invalid account name quoted it too.

**Fix.** A skipped value is quoted only in a file that needs one column. An account row is checked for its role before its name.

**Tests.** `SkippedRowNoteTest`, `ReferenceFilesTest`.

**Cost.** The note for the title of an accounts file gives only its line.

**Still open.** Another independent tester (a model) omitted one field, and mistyped one separator. The secret then lies in the column of the role or of a limit,
and `CsvRow` quotes it as an invalid value. Nothing is loaded. No fix was attempted; the errors of an accounts file could name only the line and the column.
`ReferenceFilesTest.errorForARowWithAMissingFieldOmitsItsSecret` is expected to fail.
