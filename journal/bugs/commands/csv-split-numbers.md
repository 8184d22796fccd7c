# A thousands separator, or a header below data rows, was misread

**Found by.** An independent tester (a model).

**Symptom.** The row `trader-1,trader,500,000,` set `max_quantity` to 500 and removed the rate limit. Rows that a sort had put above the
header were dropped. Both exited with 0.

**Cause.** Blank extra fields and leading zeros were accepted, and every row above the header counted as a title.

**Fix.** Two fields that together read as one number are an error if the second starts with 0 or the row is too long. A row above the header
is an error if it has two values and is valid data. `500,250` in a row of the right length, and a single value above the header, cannot be
told from what they claim to be.

**Test.** `CsvFileTest.namesTheCauseOfAnError`.

**Cost.** Such ambiguous files must be corrected.
