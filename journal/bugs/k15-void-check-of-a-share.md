# The check of one node's share found 149 of 200 answers different (K15)

Found by the developers, who [blamed an unfinished write log](../join-index-engine.md#what-was-measured) and did not repeat the run.

**Staged again** by the steps of `harness/scripts/one-share.sh`, at a smaller size: one real-size shard of orders, 3 million suppliers and a million buyers on two nodes. After 180,000 supplier changes, up to 10 joins a second ran beside 2,000 writes.

| the same 700 answers, 100 of each kind | different |
| --- | ---: |
| judged with the write logs | 0 |
| judged without them | 550 |

**The cause** fits the checker. At b95bb205 `divide` wrote out the answers before it refused the log, and the script went on. That is the second row: 79%, where the first run had 75%.

**The fix.** None in the product. The script already stops if `divide` fails. The first run's full size has not been repeated.
