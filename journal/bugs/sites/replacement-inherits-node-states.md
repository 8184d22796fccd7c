# A replacement inherited its predecessor's drained and removed nodes

**Found by** two independent testers (models).

**How it showed.** Node c1 was drained or removed, and site c was then lost and replaced. The new c1 refused every trader, while `status` saw no problem.

**Cause.** The state is a setting under the node's name, which the replacement imported with all other reference data.

**Fix.** A replacement removes its nodes' settings in the edit that completes its installation, before any of its nodes reads them. Putting the incarnation in the key
would have lost the states of sites that were replaced under earlier releases.

**Test.** `ReplacementStartScenarioTest.replacementDoesNotInheritADrain`.

**Cost.** Nothing.
