# An argument that started with `@` recorded a file's contents

Found by an independent tester (a model). `--client-order-id @desk-7` put the contents of the file `desk-7` into the history, and `@@x` became `@x`.

**Cause.** picocli expands argument files by default. The manual never offered them.

**Fix.** The parser has them off, for every command and argument.

**Test.** `OrderRecordCommandsTest.textIsRecordedAsGivenAndStartsNoFormula`.
