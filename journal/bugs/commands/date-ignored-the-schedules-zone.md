# `--date` selected a UTC day at a venue with another time zone

**Found by.** The author of the reports, and confirmed by an independent tester (a model). It was in no release.

**Symptom.** With a schedule in `Australia/Sydney`, whose trading hours span midnight UTC, `trades export --date` and `positions --date` held parts of two
trading days and gave no warning.

**Cause.** The reports and the schedule were built at the same time, and the default zone was UTC.

**Fix.** Every `TradePage` names the schedule's zone, and `Reports.readTimeZone` asks for an empty page. Reading the zone from `schedule.show` was rejected:
traders and dealers cannot run commands, so their day would have differed from the back office's, and opening that command would let every session load the control loop.

**Test.** `ReportCommandsTest.aDateIsADayOfTheSchedulesTimeZoneForEveryRole`.

**Limit.** FIX's TradeDate (75) stays in UTC, as release 0.6.0 sends it, so a TradeCaptureReportRequest selects the trades whose reports have its date.
