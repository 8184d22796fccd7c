# A trader's text started a formula in an export

Found by an independent tester (a model). A spreadsheet whose separator is the semicolon read the client order id `A-17;=SUM(1);x` as three cells, and would evaluate the second.

**Cause.** Only the first character of a cell was checked, in two copies of the rule.

**Fix.** `CsvText` is the only rule. It inserts an apostrophe at the start, and after each `;`, `|`, tab or line break, if a formula or a quote follows, also behind spaces or in full width.

**Options.** Quoting the cell does not help, because such a spreadsheet sees the quote in the middle of a field. Refusing semicolons, as for firms, would refuse valid FIX texts and leave the stored ones.

**Cost.** One pass over each text cell. No spreadsheet was run.

**Test.** `CsvTextTest`, and `OrderRecordCommandsTest.textIsRecordedAsGivenAndStartsNoFormula`.
