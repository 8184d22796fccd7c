# The site with the last complete history could be retired

**Cause.** A replacement [starts from a snapshot](../../decisions/snapshot-first-recovery.md), and may be the donor of the next one. After two replacements in a row
only the third site has the earlier events, and nothing is fetched from a retired site. `site retire` did not ask who has them.

**Fix.** Each leader's link status says whether its history has a gap. The proposing site refuses unless, in every shard, one survivor has none.
The check is in the node, so it covers the client library too. `--force` does not lift it, because that option is routine for a site that still answers.
It asks only leaders, so it also refuses while a survivor's only complete replica is down.

**Test.** The two retirement tests of `MissingHistoryScenarioTest`.
