# A close or disable spared orders from before clocks were set back

**Found by** an independent tester (a model), from the code: [mass cancels](../cancels/mass-cancel-after-clock-setback.md) had the same race.

**Symptom.** An order rests at a cut-off site while all clocks are 5 minutes fast. The clocks are corrected, and the site takes the other side's close for a repeat of its own. The order fills after the heal.

**Cause.** A shard notices the step only in a stamped entry, and applied the cut-off before the first one.

**Fix.** A cut-off that an unstamped entry applies is applied again before the next order, posting or fill.

**Test.** `OperatorWatermarkTest.changeThatArrivesBeforeASetbackIsNoticedEndsAnEarlierOrder`. **Cost.** One row per review.
