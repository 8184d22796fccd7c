# Snapshot format 3, and upgrading one site at a time

## Problem

Formats 1 and 2 identified 167 scalars and 60 tables by the order in which constructors created them. Rules version 4 adds state in
five components at once, and event types that release 0.4.0 treats as corrupt when it imports them.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to identify state | By position, with a list of additions per format; by name | By name. An added part or last column needs no converter. One fixed list maps the positions of the old formats |
| Mixed releases within a site | Write format 2 until the site agrees; refuse each other | Refuse. A reverse converter would also have frozen every message within a site. The price is that each site stops once |
| When version 4 begins | Per site, as version 3 did; when all sites apply it | All sites. A site that cannot import would stop every confirmation and final cancel |
| A new cluster | The same survey; a file written at bootstrap | The file. A survey takes a second and needs every node, so the first requests would run under the old rules |

Sites change version up to a second apart, or longer during a cut. `RandomVenueTest` changes each site's version at a random step,
and 1,000 seeds passed.

## The differential test

We chose seeded generators with digests over recorded logs: 200 seeds take 3 KB. The generator has its own encoder, because the
production one gains fields, and an old log has the shorter commands. Nine deliberate changes to the engine were each caught:

| Change | Seeds of 200 that differ |
|---|---|
| Rows are never reused | 174 |
| A check of version 4 runs under version 3 | 140 |
| A book is reviewed when a weight shrinks | 124 |
| 191 steps per entry instead of 192 | 76 |
| Hash buckets split later, which reorders equal ids | 60 |
| Equal price and timestamp order the other way | 23 |
| A rule of version 3 runs under version 2 | 13 |
| A rule of version 2 runs under version 1 | 4 |
| Locked quota counts as tradable | 5 of the first 8, then a broken invariant |
