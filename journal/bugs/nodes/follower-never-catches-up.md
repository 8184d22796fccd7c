# A follower never catches up while history grows faster than a busy leader serves it

**Open.** An independent tester (a model) paused a follower for 8 s at 28,000 orders/s with three texts of 254 bytes. It installed 5 snapshots in 60 s, and was ready only
4 s after the load had ended. That showed in two of three runs, and not on a less busy host.

**Cause.** Each round first copies the history that was logged during the previous one, at the [throttled rate](majority-waits-for-throttled-transfer.md): about 21 MB/s, against
23 MB/s of growth. So each round outlasts the 128 MiB of log that the leader retains. `BackgroundWork.STATE_TRANSFER` has no minimum rate relative to the log, as imports have.

**Tried.** The tester's diagnostic build that ignores the load caught up in about 27 s. No fix was attempted, because a minimum rate needs measurements at full load.

**Test.** `ThrottledTransferScenarioTest.followerOfABusyLeaderCatchesUpUnderLoad` is expected to fail. In virtual time, the follower of an idle leader catches up in about 0.3 s.
That of a busy leader installs two snapshots in 1.5 s, and is further behind after the second than after the first.
