# A late stream repeated fills that its site had reported long before

**Found by** an independent tester (a model).

**Symptom.** A site that could not stamp imported and reported 20 fills. A dealer logged on there 5 s later, without a token and while the leader was paused, and got them as new reports.

**Cause.** A [late stream](late-stream-omits-late-import.md) starts at the last `IMPORTED` event before the logon, and a site that cannot stamp logs none.

**Fix.** The gateway's own cursor at the logon is a second lower bound of the start. It needs no clock.

**Open.** A gateway whose feed was down when the site imported them has no such cursor, and neither has one to which the session moves before its stream starts. Those still repeat such imports (`lateStreamOmitsSuchAnImportThatItsGatewayHasNotSeen`, expected to fail). Closing that needs a
logged time of arrival, which a site that cannot stamp does not have.

**Cost.** None.

**Test.** `LateImportScenarioTest.lateStreamOmitsAnEarlierImportThatItsSiteCouldNotAcknowledge`.
