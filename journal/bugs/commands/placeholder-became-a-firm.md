# `N/A` became a permanent firm

Found by an independent tester (a model). An unrelated dealer and trader had `N/A` in the column `firm`, so they could never trade with each other.

**Cause.** Only symbols were checked for what a spreadsheet or a person writes in place of a value.

**Fix.** A new firm that is a placeholder, an error value, a date or a reformatted number refuses the file. A firm that exists keeps working, whatever its name.

**Options.** Reading the cell as empty would let a failed lookup's `#N/A` create an account outside its firm's limit. The whole check for symbols would refuse `Total SA` and `Acme Inc.`.

**Cost.** A firm that really has such a name needs a longer one.

**Test.** `ReferenceFilesTest.placeholderCreatesNoFirm`.
