# Checks after the changes to the order path, whole fills and the venue controls

| Check | Commit | Result |
|---|---|---|
| 700 seeds from 20000001 | 1659d56f | 3 failed, all in the restored venue's probe |
| 1,200 seeds from 21000001 | 8225b8c9 | 11 failed: 9 in that probe, and the two below |
| 900 seeds from 22000001 | 2a903330 | None failed |
| The audit of an upgrade from 0.6.0, with its clients, at 1,000 requests/s for 270 s | 68187948 | Passed |

The probe's failure was the engine's. In the seed that was traced, a lone order expired behind the claim of an order that had already ended.
With the fix, 651bbd02, the eleven other seeds pass too. The audit at the peak and the whole set of planted bugs were not run.

## Not traced

- **Seed 21000088 still fails at 2a903330.** The engine completed a forwarded amend within 120 ms. A second process resent it twice during later faults, and was
  answered `AMEND_PENDING` both times. The trace has only one final outcome for the two. It is not known whether the library, the feed or the checker is at fault.
  At 2a903330 the failure names a lagging replica instead, which may only be the first obstacle at the moment of the timeout. [It was traced later](../bugs/requests/resend-from-later-token.md).
- **Seed 21001196** got `HISTORY_EXPIRED` for a digest at 8225b8c9. It passes at 2a903330, but any change of the engine changes what a seed does.
- A new cluster of real nodes can have events before its first request, so `bench --config` raises its request ids there. The events were not identified.

## Tests that were wrong

- A FIX test demanded a pending report before the final one, for a resting order that an operator cancels at another site. The manual permits the final one alone.
- The test of older schemas left 8 bytes for a message's empty groups and texts, and a new message needs more.
- The random venue never used the pre-open, and its check that every event type occurs said so. It now does. `VENUE_RESTORED` is exempt, because no running engine logs it.

## A mistake

Renaming a class by pattern also renamed five keys in the snapshot format, so no released data directory opened. The change had only been compiled. The fixture
tests found it six minutes later.
