# An earlier release damaged upgraded data

**Found by** an independent tester (a model).

**Symptom.** One start of 0.4.0 on a site that had run 0.5.0 moved the newest history segment to `quarantine/`. If that hit
every replica of a shard, the site did not recover on 0.5.0.

**Cause.** History format 2 has a new magic number, which 0.4.0 takes for damage. No file that it reads earlier had a new version.

**Fix.** Every release compares the text of `identity` with its own before it opens a data file. A node now raises the version
in that text to 2 as its first write. `site-identity` was the other candidate, but 0.1.0 does not read it.

**Test.** `DataDirectoryTest.raisesTheVersionSoThatEarlierReleasesRefuseTheDirectory`.

**Cost.** Format: one start of this release rules out a return, even before the new rules are in force.
