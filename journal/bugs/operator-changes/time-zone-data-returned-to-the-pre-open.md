# Sites with different time zone data returned an open venue to the pre-open

**Found by** an independent tester (a model), reading the code. With a pre-open at 07:30 and an open at 08:00, a site whose JDK puts the zone an hour later made its pre-open at 08:30, for all sites.

**Cause.** Transitions were ordered by their instants, and each site computed its next one from the latest instant of any site.

**Fix.** A node counts another site's transition as its own transition of that phase within three hours. A load in a phase that the node's data does not give for that time counts likewise. So the earlier
site makes each transition, and the later one neither repeats it nor goes back.

**Rejected.** The local date in each change would be exact, but changes a stored format for the same result. A site that is partitioned over a close still runs its own, because the id of a close is its UTC time.

**Test.** `ScheduleStateTest`. **Cost.** A few calendar computations per transition.
