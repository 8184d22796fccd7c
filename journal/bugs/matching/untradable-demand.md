# Orders that could never trade kept quota at their site

**Found by.** An independent tester (a model).

**Symptom.** While a trader at b bid 90 for an offer at 100, a buyer at a got `NO_LOCAL_QUOTA` 30 times in a row, and nothing was sold.

**Cause.** Every order counted as demand. Site a expected b to sell everything, and pushed back what it had fetched.

**Fix.** Another site's order is no demand if the book has postings and they cannot fill it. A site still counts all of its own orders,
which keeps a lookup out of the fill path.

Ignoring every such order failed `BlockBookTest`, because a book's first orders tell whether it trades in blocks. A site's first four
therefore still count.

**Test.** `ContendedQuotaTest.ordersThatCannotTradeAreNoDemand`.

**Cost.** One tree lookup per imported order without a fill. Rules version 5.
