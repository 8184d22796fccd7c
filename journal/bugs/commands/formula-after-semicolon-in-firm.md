# A firm's name could put a formula into a trade export

**Found by.** An independent tester (a model). It was in no release.

**Symptom.** The firm `Acme;+SUM(1);Ltd` was accepted, and a CSV row held it unchanged. A spreadsheet whose separator is the semicolon, as in much of Europe,
splits such a row into cells of which one is `+SUM(1)`. That was reasoned, and not tried in a spreadsheet.

**Cause.** Names and the CSV writer were checked only for the first character of a comma-separated cell.

**Fix.** A firm's name has no semicolon. Quoting the cell would not help, because a quote in the middle of a line is text to that spreadsheet, and an apostrophe
inside the name would change it for every other reader.

**Test.** `ReportCommandsTest.aFirmIsSetOnceAndOnlyForTradersAndDealers`.

**Limit.** A symbol may still hold a semicolon, as in release 0.6.0. The venue chooses it, and it has at most 16 characters.
