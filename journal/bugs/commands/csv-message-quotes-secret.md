# A message about an accounts file quoted a secret

**Found by.** An independent tester (a model). `accounts load` printed "skipped 'a-2;trader;SECRET' as a title".

**Cause.** A row with another separator than the header's is one value, and single values were quoted. Below the header, the error for an invalid account name quoted it too.

**Fix.** A skipped value is quoted only in a file that needs one column. An account row is checked for its role before its name.

**Tests.** `SkippedRowNoteTest`, `ReferenceFilesTest`.

**Cost.** The note for the title of an accounts file gives only its line.

**A missing field or separator.** Another independent tester (a model) omitted one field, and mistyped one separator. The secret then lay in the column of the role, the name or a limit,
and the error quoted it as an invalid value. The errors for the fields of an account now name only the line and the column
(`ReferenceFilesTest.errorForARowWithAMissingFieldOmitsItsSecret`). A secret that stands alone in the `account` column of an otherwise valid row cannot be told from a name.
