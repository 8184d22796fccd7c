# A shared archive lost the intact copies of a segment

**Found by.** An independent tester (a model).

**Symptom.** Three nodes linked `archive/` to one directory. The last one to archive a segment replaced its peers' intact file with its own,
which had a flipped bit. No intact copy of 227,058 events was left at the site.

**Cause.** The move to the archive replaced a file of the same name.

**Fix.** The name is reserved by an exclusive create. If it is taken, an equal file is synced and stored once, and a different one gets a
numbered suffix. Checking for the name first was rejected, because the nodes of a site archive at about the same moment.

**Test.** `SharedArchiveTest`.

**Cost.** A crash during a move can leave a shorter file beside the complete one, and concurrent moves can leave two equal files.
