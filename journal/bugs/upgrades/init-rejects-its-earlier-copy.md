# `init` failed after the documented removal of a key

An independent tester (a model) removed `background_apply` from a cluster file of 0.6.0, as the changelog says, and ran `mulberry init`. It failed with "is not a known key".

**Cause.** `init` reads the copies of its earlier run, in the output directory and in each node's directory, to find added nodes and a changed shape. It validated their keys like the operator's file.

**Fix.** Those copies are read without the check for unknown keys. The operator's file keeps it, also if it is the one in the output directory.

**Rejected.** A list of removed keys would need an entry for each future removal.

**Test.** `DeploymentFilesTest.replacesCopiesOfAnEarlierReleaseThatHaveARemovedKey`.
