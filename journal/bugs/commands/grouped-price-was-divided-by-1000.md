# The price `1.480` loaded as 1.48

Found by an independent tester (a model). A semicolon-separated file had `1.492,35` and `1.480`. The load succeeded, and the band refused every right price.

**Cause.** Each cell was read alone, and the only mark of a decimal counted as its decimal separator.

**Fix.** At the first ambiguous number, `DecimalMarks` reads the whole file once more and collects what its other numbers show. A mark is a thousands separator only if the same column
uses it so and nothing contradicts that. If the file shows both conventions, or nothing and its separator suggests the other one, the error names both ways to write the number.

**Options.** Refusing every such number would refuse `99.875`, the commonest bond price. Taking any decimal comma as proof that points group thousands would turn a typed `99.875` beside `99,5` into 99,875.

**Cost.** A semicolon-separated file whose only decimals have a point and three digits is now refused. A file with an ambiguous number is read once more ([times](../sites/backup-extended-broken-chain.md)).

**Test.** `CsvFileTest.otherNumbersOfTheFileDecideAnAmbiguousMark`.
