# After an attestation, the node that kept running never had a witness again

An independent tester (a model) lost a2 while a1 was down, attested a1, and replaced a2 with a4. When a4 was later killed and a3 restarted cleanly, the shard filled nothing
with two of three nodes up.

**Cause.** The attestation only marked a3's registration with a2 as overridden. Only a message from a2 ended it, and a replica has one registration at a time.

**Fix.** An overridden registration ends once a committed configuration lacks its witness. It had already ceased to restrict the replica, so no quorum changes.

**Rejected.** Ending it at the attestation would stop the revocations to a witness that is still a voter, and could still serve a recovery if it was only cut off.
So until the lost node is removed or restarted, the replica has no other witness.

**Cost.** One test of a flag per poll.

**Test.** `DownVoterTest.survivorRegistersAgainAfterAnAttestationAndTheRemovalOfItsWitness`.
