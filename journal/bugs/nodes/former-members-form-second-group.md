# Former members waited for ever, or formed a second group

**Replaced.** [Verified disks](../../decisions/verified-disks.md) removed this bug's cause, and the start counts with it. The rest describes release 0.6.0.

**Found.** An independent tester (a model) replaced all of a site's nodes and started the former ones on old and empty disks. One
alone waited for nodes that no longer existed. Three formed second groups, and an export lacked up to 500 of 700 accepted fills.

**Cause.** The recovery survey asked only the voters that the old disk named, and current members never contact a former one.

**Fix.** Without a recovered majority, the survey asks every node of the site, so a current member answers with the removal. A
group whose voters have all restarted waits 1.1 s for those answers.

**That was not enough.** We had rejected a wait without limit, because any listed node that is down would stop a restarted site. So a
second group still formed if no current member answered within 1.1 s. But a later group can hide only behind a majority of its own. The
survey now waits without limit while two non-voters are silent (three for groups of five), and 1.1 s for fewer. A shorter wait is not
possible: former members that are cut off from the current ones see the same as current members beside spare nodes that are down.

**That wait was too broad.** A second tester restarted two voters beside a running third, with two removed nodes still listed, and the site stayed
down. The wait now ends after 1.1 s if a voter has recovered. A second group then needs two old disks beside a voter that missed their commits,
which can lose those commits without any change of members.

**Test.** `FormerMemberTest`.

**Cost.** A group whose voters have all restarted recovers about 1.3 s later with one other node down. With two down, it waits until one
returns or leaves the cluster file, or until most voters, or the one with the longest log, are attested. Sites of three or four nodes never wait for that.

## The cluster file is old too

A node asks only those in its cluster file, so former members with an old one still form a group. We had assumed that the rollback check stops it. In the simulator it
passed that check beside the current group, because the site had logged no event and had not restarted since the disks were copied.

**Fix.** `node remove` raises the site's start count, which the other sites hold. Every disk from before a removal then fails the check, and the second group fills nothing.

That alone turned the fault into an outage: after a few restarts the second group had the higher term, and the other sites answered it instead of the current
leader. They now drop a removed node's heartbeats while they hear another node of its site (`RemovedNodeFilter`).

**What remains, and why.** The second group still elects a leader, answers reads and accepts cancels that never take effect. In a cluster of one site it also fills. Once the current members and the other sites
have deleted the former members from their cluster files, or are cut off from them, nobody sends them anything. They then see the same as a site that
restarts as a whole before any node was added, which must accept cancels, and must fill if it is the only site.

**Rejected.** Waiting whenever an unlisted node with a valid certificate connects. It helps only if that connection beats the recovery, which takes two round trips. And
the current members see the same when former ones connect, so two forgotten hosts would block every restart of the site.

**Test.** `FormerMemberScenarioTest`. Its `onlySiteFormsNoSecondGroup` is expected to fail.

**Cost.** One setting per removal. If a node that is being removed becomes a leader, shipping resumes up to 0.5 s later.
