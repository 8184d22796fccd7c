# A trader's pending replace escaped a mass cancel

An independent tester (a model) found it in 0.5.0. A connection ended during a replace. A mass cancel or cancel-on-disconnect ran,
and the next logon placed the order, which filled.

**Cause.** A replace is a cancel and a new order. Between the two the venue holds nothing for a mass cancel to end, and a logon
resumed any replace of the last 30 s.

**Fix.** A logon turns every open replace into a cancel, and does not resend a replacement that the venue has not received. With
cancel-on-disconnect, the loss of the gateway's own connection to a node does the same.

On a live connection, [another session's mass cancel](fix-replace-escapes-other-mass-cancel.md) could still fall between the two steps.

**Test.** `TraderReplaceTest`.

**Cost.** Such an order is cancelled even if no mass cancel ran.
