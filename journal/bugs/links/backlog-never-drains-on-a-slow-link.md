# After a cut, a link with twice the needed bandwidth never caught up

**Found by** an independent tester (a model).

**How it showed.** After a cut of 30 s at 3,000 orders/s, the unconfirmed fills grew from 90,000 to over 200,000. Site a sent 3 to 7 events per confirmed fill.

**Cause.** The receiver restarts a stream after a second without a whole batch, and a page of 256 KiB can take longer. The sender then queued the whole window again,
behind the first copy. Each restart also discarded the recent events that had overtaken the backlog.

**Fix.** At such a restart the sender repeats one event. It arrives after the earlier pages, so the receiver's next position shows whether they were lost. The receiver
keeps the events after the gap while it has room. A longer timeout would only have moved the limit, and delayed the repair of a real loss.

**Test.** `SlowLinkTest.backlogDrainsUnderLoadWithTwiceTheBandwidthThatTheLoadNeeds`.

**Cost.** A page that really is lost is repaired one round trip and one heartbeat later. The protocol is unchanged.
