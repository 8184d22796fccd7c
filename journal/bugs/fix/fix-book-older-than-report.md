# A FIX book was older than the session's own report

**Found by** an independent tester (a model). A snapshot lacked postings that the connection had already acknowledged.

**Cause.** Reports overtook books in a separate queue, and a resend repeated the last book that was sent.

**Fix.** A report marks the latest book of its instrument as outdated, and the feed subscribes again instead of sending it. A single query would not do: the subscription sends nothing if the book returns to its last content.

**Test.** `OwnWritesInBookTest`.

**Cost.** An overtaken book is one round trip to the node later.
