# `--ignore-column` hid data rows above the header

**Found by.** An independent tester (a model).

**Symptom.** A sorted file of symbols and notes loaded only the rows below its header, and the command exited with 0.

**Cause.** A row above the header counts as data if it has two values, but those of ignored columns read as absent.

**Fix.** The fields are counted, whether or not their columns are ignored.

**Test.** `CsvFileTest.refusesADataRowAboveTheHeaderWhoseSecondValueIsIgnored`.

**Cost.** A title of two fields whose first is a valid symbol must be removed.
