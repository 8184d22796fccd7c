# A shard's backlog dropped allowance messages

A review of the code (a model) found it. It was shown in a unit test only.

**Cause.** A leader dropped these messages above 1 MiB of unapplied commands of any kind, while it admits orders up to 8 MiB. In between, orders that had room waited and expired.

**Fix.** The messages have a bound of their own, of 8,192 unapplied ones. They are still applied in log order, so a backlog that outlasts an order's quota wait still expires it.

**Test.** `AllowanceServiceTest`.
