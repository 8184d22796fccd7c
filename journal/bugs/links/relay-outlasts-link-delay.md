# A log stayed on the relay for 5 s after a brief link delay

**Found by** the simulator, at seed 668 on 2e427508. An order at a expired with `NO_LOCAL_QUOTA`, 2.8 s after a delay of 1.1 s had ended.

**Cause.** [The choice of the relay](slow-link-delays-other-transfers.md) was always held for 5 s, so c's events took 78 ms to reach a. Site c had parked quota 4 ms before a's request arrived,
and could not release it yet. The second request fits into the default quota wait only over the direct link.

**Fix.** The hold starts at 250 ms. It doubles, up to 5 s, if the link is slow again within 5 s of the return, as a congested one is.

**Test.** `RelayPreferenceTest`. **Cost.** A congested link changes route five more times before the hold reaches 5 s.
