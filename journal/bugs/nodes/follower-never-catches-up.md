# A follower never catches up while history grows faster than a busy leader serves it

An independent tester (a model) paused a follower for 8 s at 28,000 orders/s with three texts of 254 bytes. It installed 5 snapshots in 60 s, and was ready only
4 s after the load had ended. That showed in two of three runs, and not on a less busy host.

**Cause.** Each round first copies the history that was logged during the previous one, at the [throttled rate](majority-waits-for-throttled-transfer.md): about 21 MB/s, against
23 MB/s of growth. So each round outlasted the 128 MiB of log that the leader retains.

**Fix.** A catch-up is no longer throttled once the shard has logged a quarter of that amount since it began, or the leader has had to discard an entry of that time. It stays so until the follower takes entries again.
Quiet shards never get there, so the rebuild of a node still yields to orders. The fetch of older history by a new replica races with nothing, and stays throttled.

With that alone the scenario still failed: every round after the first began with a timeout of 250 ms, and then turned to a source that throttles. The sender had run a few pages past the end of the previous
fetch, the follower had discarded them, and the sender took the next request for an acknowledgement. A fetch now starts with a window of one page, which restarts the sender's stream.

**Not chosen.** A minimum rate of a multiple of the history's growth, as imports have. With a factor k and a snapshot of S bytes, the rounds settle at S / (k − 1) bytes of growth each, which for a large snapshot still exceeds the retained log.

**Result.** In the tester's script the follower installs one snapshot, and is ready within 4 s of its resumption.

**Cost.** After a few seconds, the hot shard's transfer takes what it needs of its leader's loop. What remains is the hardware: the follower must be able to store history faster than the leader writes it.

**Tests.** `ThrottledTransferScenarioTest.followerOfABusyLeaderCatchesUpUnderLoad`, in which the follower used to fall further behind with each snapshot, and the two tests `ReplicationTest.catchUpIsUrgent…` about the entries that follow a catch-up.
