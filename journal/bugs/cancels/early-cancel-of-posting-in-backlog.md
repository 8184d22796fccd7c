# A cancel that overtook its own posting was dropped

**Found by** an independent tester (a model). A posting was made and cancelled at a while b was cut off. At the heal, an order that rested at b
filled against it, 11.7 s after `CANCEL_PENDING`.

**Cause.** b received the cancel ahead of the backlog, found no target, and discarded it. The next copy came 5 s later.

**Fix.** From rules version 5 the engine keeps such a cancel in `EarlyCancels`, and takes the posting out of its book as it imports it. Keeping it in the
leader's memory would not do: resting orders match before the next command runs. The site logs a cancel of its own only if the real one has not
arrived 5 s later, so the cancel survives the loss of its site. A row goes with the import of its target or cancel, or expires after a day.

That alone lost the race when thousands of cancels were pending, so a site now sends them all before it starts on the backlog.

**Tests.** `DelayedCancelTest.earlyCancelStopsAPostingThatIsImportedLater` and `EarlyCancelTest.cancelOvertakesItsOwnPosting`.

**Cost.** One table in the snapshot. During a catch-up, one command and one row for each cancelled posting in the backlog.
