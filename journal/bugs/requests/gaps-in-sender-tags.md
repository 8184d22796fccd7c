# Five gaps in sender tags and resends

Found by an independent tester (a model). Six processes of two accounts ran on the Java library while nodes were killed,
paused and partitioned. Two processes of each account were made to generate the same id 60 times a second, which no real
clock does. Their records were checked against an export. The first gap came from that run, and the others from reading
the code with it in mind.

| Gap | Cause | Fix |
|---|---|---|
| Two processes both took one posting or fill as their own: 32 of 5,088 collided ids in one run | The session kept the tag for the application's resend only if *this* copy might have run. A resend that was refused, as in an election, dropped it, and the next resend had none | The tag is kept whenever the request ends as unknown |
| `cancelAndResolve` after `OUTCOME_UNKNOWN` returned the fills of the other process's order | The search read reports by id alone | If the session sent the target with its tag, and each start of the target has another, the target has not run |
| A mass cancel with a collided id was accepted after a failover, and ended nothing. The library even hid `repeated` | It assumed that only its own copies can make a generated id known | The copy is marked `generated`, and the shard refuses it if the slot of its id has another sender |
| `resend` of a request that the session still had open could end as rejected | The second handle was only joined to the first | It marks the open request, or the refusal that is being verified |
| A logon answer that was read 30 s late moved `nextRequestId()` 30 s into the past, although the wall clock was right | The estimate was the lower bound alone | The clock keeps both bounds, and corrects only a wall clock that is outside them. An expiry still uses the lower one, which is the safe side |

The simulator's colliding processes never resent, so they could not show the first gap. Half of them now have a request timeout of 200 ms, and resend.
With the gap planted again, seed 156 was the first to fail: it needs a lost copy and then a refusal.

## Options for the mass cancel

| Option | Result |
|---|---|
| Report `repeated` for a generated id too | It would be set after each ordinary failover, and an application with generated ids has no reason to read it |
| Refuse any resend whose sender differs from the slot's | A restarted process resends with a new sender, and must be accepted |
| Refuse unless the slot has the copy's own sender | A slot can be superseded or merged, so a mass cancel that ran would be called rejected |
| **A flag, and a refusal only on another sender's slot** | Chosen. It costs one byte per mass cancel |

If the other process has since superseded its mass cancel, the slot is gone and the copy counts as a duplicate. That later mass cancel
has ended what the site had by then.
