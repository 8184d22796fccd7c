# A damaged or missing identity file needed an operator

**Found.** An independent tester (a model) flipped a bit in `identity`, and the node exited with 78. Without `site-identity` it
never connected, and `status` listed the remedy under the healthy nodes.

**Cause.** A damaged text looked like another node's, and a missing file like release 0.1.0.

**Fix.** Both files have a copy, from which a start restores them. A node that agrees with most of its site names the one that
differs.

**Rejected.** Taking `rules-version` as proof that `site-identity` once existed: an upgraded directory of 0.1.0 has the first
without the second.

**Tests.** `DataDirectoryTest` and `SiteIdentityFileTest`.

**Cost.** Two files.
