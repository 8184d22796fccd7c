# Ordinary numbers and times refused a whole file

Found by an independent tester (a model): the reference prices `101-08+` and `98.19999999999999`, the limit `5.0E7`, and a schedule's `5:00 PM` with the narrow no-break space that Java and ICU write.

**Cause.** The file did not use the parser of `--price`, demanded 8 decimals, and took every zero after the point for a spreadsheet's rounding. Times allowed only an ASCII space.

**Fix.** A reference price may be in 32nds, and it and the band are rounded to 8 decimals. Any number loses the error of a double's last digits. An unsigned exponent, which spreadsheets never write, is exact.
All Unicode spaces count as one in cells, times and durations. `5 PM`, `5:00 p.m.`, `5000000.000000` and Indian digit groups load too.

**Cost.** None. `1.00E+06` and `1E+11` are still refused.

**Test.** `CsvFileTest.readsFormattedNumbers`, `ReferenceFilesTest.referencePriceMayBeInThirtySecondsOrComputed` and `ScheduleFileTest.otherSpellingsGiveTheSameSchedule`.
