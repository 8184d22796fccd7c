# Former members waited for ever, or formed a second group

**Found.** An independent tester (a model) replaced all of a site's nodes and started the former ones on old and empty disks. One
alone waited for nodes that no longer existed. Three formed second groups, and an export lacked up to 500 of 700 accepted fills.

**Cause.** The recovery survey asked only the voters that the old disk named, and current members never contact a former one.

**Fix.** Without a recovered majority, the survey asks every node of the site, so a current member answers with the removal. A
group whose voters have all restarted waits 1.1 s for those answers.

**Rejected.** Waiting without limit would stop a restarted site for any listed node that is down. So if every current member is
unreachable for that time, while a majority of the former ones has stale disks, a second group still forms. That exceeds the
minority of stale disks, and `status` reports it.

**Test.** `FormerMemberTest`.

**Cost.** A site that restarts as a whole with a node down recovers about 1.3 s later.
