# Commands resolved host names once

**Found by.** An independent tester (a model).

**Symptom.** `--follow` stalled after the nodes had moved to other IP addresses under the same names.

**Cause.** Only the FIX gateway passed unresolved addresses to the client library, which uses a resolved address as it is.

**Fix.** Every command, and the Java example, passes unresolved addresses. The library still honours a resolved one, because its name may be
in no DNS.

**Test.** `VenueSessionTest.commandsResolveHostNamesAtEachConnection`.

**Cost.** None.
