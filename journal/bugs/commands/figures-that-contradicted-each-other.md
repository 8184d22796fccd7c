# Three outputs that contradicted another

| Output | Cause | Fix |
|---|---|---|
| A dealer's export showed `BUY` for its sales, and its live report `SELL` | A fill stores the order's side. Reports turned it for the dealer, and history pages only hid the order's size | One function gives the dealer's side to both. A second column was rejected: `--follow` refuses a file whose columns change, and the wrong one would have stayed |
| `Elections 56, of which 64 planned` | The total came from the replicas' terms, and the part from a counter of the transfers that placement had started. A transfer can fail, or be counted before the term is published | A replica counts the terms that it begins for a transfer, and publishes the count with its term |
| `PASSED: every promise held` below a missed latency target | The verdict covers only the checker's rules | The line says that the answers were right, and names a missed target |
