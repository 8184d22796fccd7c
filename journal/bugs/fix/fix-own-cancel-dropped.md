# The gateway dropped its own cancel

An independent tester (a model) found it in 0.5.0. An order timed out, and the secret was rotated before its cancel ran. The order
stayed pending for ever.

**Cause.** The client library rejects all unanswered requests when its session ends, and the gateway closed the cancel, which no
client would repeat.

**Fix.** The gateway's own cancels stay open until the venue has logged an answer, so the next logon repeats them.

**Test.** `RememberedRequestsTest.theGatewaysOwnCancelOutlivesTheVenueSession`.

**Cost.** None.
