# Tick size, lot size and delisting

Gateways check the rules, as they do an account's limits. A refusal can then state the value and the rule, and enters no log. The
reasons are the existing `INVALID_PRICE`, `INVALID_QUANTITY` and `HALTED`, because older clients know no others.

Checking requests is not enough for a lot size: ten lots of 100 were split into shares of 334, 333 and 333, which filled as odd lots. The
engine now knows each lot size. It rounds splits, parks and pushes down, and requested quota up.

**Reclaimed reserves.** With lots of 2 in a quarter of the simulator's seeds, 4 of 200 seeds still had odd quantities. A reclaimed reserve is
halved by every site's ledger without an event. Sites learn a lot size at different moments, so rounding there would make their ledgers
differ. A lot size in `POSTED` would need a second type of that event in every reader. Instead a site logs `LOT_SIZE_SET` before its first posting
under a new lot size, and every ledger keeps that size with the posting. The simulator's rule now has no exemption.

**A failed attempt.** The rules were first appended to each row of `InstrumentList`. SBE allows that, but a hand-written client that assumed
22-byte rows crashed. They are now a second group, sent only to clients of the schema that has it.

A delisting is a halt that nothing removes, so it works at a site that is cut off. The sweep of mass cancels then ends its postings and orders.
