# A mass cancel waited behind a backlog while orders at other sites traded

**Found by** following up [the same fault for postings](future-timestamps-block-cancels.md). After clocks were set back by 5 minutes, an order that rested at b outlived a mass cancel at a until time had caught up.
The backlog of a heal had the same effect.

**Cause.** Only pending cancels were sent ahead. A site logs one for each posting that it knows, and none for another site's order.

**Fix.** A site also sends its unacknowledged mass cancels ahead, with the timestamps of their acceptance. From rules version 5 the receiver logs a copy with that age, as it would for a client's repeat.
Sending a cancel for each known remote order was the first idea, but the order can itself be in a backlog.

**A regression.** The first version overtook the tombstones with which a mass cancel withdraws its session's unanswered requests at other sites. Such a request then started
after its site had logged the mass cancel, in about 1 of 200 seeds. The next version did not send a mass cancel ahead while the receiver lacked a tombstone of its account, so the account's orders traded again. Checking only its own
tombstones failed in one seed, where an earlier mass cancel had named the request.

**Fix of that.** Such a mass cancel is sent with a flag, and the receiver ends its targets [without logging a copy](unlogged-mass-cancel.md). The tombstones were being sent ahead
as cancels already, and now keep their targets from starting. Sending them in the same message would not do: the third site could import the receiver's copy without them.

**A cancel-on-disconnect** was not sent ahead at all, as an independent tester (a model) saw in the code. A site now sends the cut-off of each unacknowledged `ACCOUNT_WITHDRAWN` event
in the receiver's log. That is exact, so the receiver needs no copy. It takes six columns per scope.

**Tests.** `EarlyCancelTest`. A scenario in which a site must not hear of a mass cancel now drops this message too, and the simulator dates such a copy from its source.

**Cost.** One shipping message, which 0.5.0 ignores, and one command. A site that is behind reports the cancelled postings too.
