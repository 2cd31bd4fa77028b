# The refused work

The work that followed f5f98ea did not pass CI, for [one test](bugs/51-test-of-the-metadata-blob.md). Its own commits were not kept, so it is one commit, 2b570f3, and can be taken up from there. It is mostly features and speed work, some 25,000 lines, and
those stay out. But its journal also records bugs that f5f98ea has. This is what became of each. Bugs in its own features (splits, aliases, roles, keys as numbers, upgrades, new joins) are not listed.

## Brought over

| bug | |
| --- | --- |
| A former voter could become a second leader | [fixed](bugs/former-voter-elected.md) |
| `'text' \|\| x::regclass` gave a number | [fixed](bugs/object-names-in-text.md) |
| Many `GET`s of a wide document ended nodes | [fixed](bugs/reads-of-a-wide-document.md) |
| A client that read steadily lost its reply | [fixed](bugs/steady-reader-dropped.md) |
| A new index held up every cut (seeds 708 and 710) | [fixed](bugs/new-index-holds-up-cuts.md) |
| The search for the metadata's leader came back to the silent one | [fixed](bugs/silent-metadata-leader.md) |
| The fault check chose ports that outgoing connections may take (seed 406) | It now asks Linux for that range. `PortsTest` tests the new choice, so it could not be run on the old |

The refused work had no fix for [bug 57](bugs/57-way-round-forgotten.md), which got a new one.

## Fixed in another way

| bug | |
| --- | --- |
| `accept-data-loss` emptied intact groups just after a restart | [bug 3](bugs/03-override-deletes-intact-replicas.md) |
| Wide texts for many groups at once ended all nodes | [bug 22](bugs/22-wide-documents-end-every-start.md) |
| Compiled regular expressions filled the heap | [bug 24](bugs/24-regex-memory.md) |
| `LIKE`, `translate` and the folding of constants could not be stopped | [bugs 25](bugs/25-expressions-cannot-be-stopped.md) and [26](bugs/26-planning-cannot-be-stopped.md) |
| Raft's caches were not counted | [bug 27](bugs/27-ordinary-writes-end-nodes.md) |
| Packet loss at one node aged cuts beyond 5 s. Counting two stalls as lag worked, but followers then took the lead from sound nodes that were busy | [bug 42](bugs/42-lossy-node.md) |
| A report failed a replica while Ratis closed itself | [bug 52](bugs/52-report-while-ratis-closes.md) |

A statement's uncharged literals, and a view's answer that a cursor holds, belong to bugs 29 and 28.

## Left open

Unless its row says so, none of these was staged again here. That f5f98ea has them is the word of that journal, or follows from the code being the same.

| bug | why its fix was not taken |
| --- | --- |
| Cold nodes refuse their usual load (bug 44; seeds 700, 712, 715 and others) | Four of its five versions were wrong. The last still failed seed 700, and the older code passed the same seeds on the same machines |
| Cold nodes on a full machine give cuts of 3 s, and slow first queries | Apart from the new index, the changes were tuning of flushes, columns and the compiler, with no gain on the reference set-up |
| Crowded nodes collect garbage so often that a flood of writes is served at 61% (seed 230) | The old code did not fail in that comparison, and the collector's new settings were suspected of the takeovers above |
| With 600 replicas a node, the last index returns 45 to 67 s after a power loss | Speed work, timed once |
| Dozens of one-core nodes collapse under their own polls, probes and hedges, and all look for a new metadata leader at once | Speed work, built on a second set of timings, and not run at 256 nodes |
| A slow new assembler among hundreds of groups ages cuts beyond 5 s | Shown only in simulation, with those timings |
| A change to the metadata waits 3 s for a paused leader, though the next is known | It broke a promise only during a split, and had no test of its own |
| Flushed memtables that scans hold, the copies of a bulk's documents and their parsing are not charged (bug 32) | Part of a rework of the pool, which also fails old scans |
| A `restore` that fails leaves its index half filled | It had no fix. Staged since, by killing the node: it exits with 4, having said to delete the index. A second run is refused until that is done, and then succeeds. It does not delete the index itself, which others may have written to |
| The cache, on by default, makes the p99 of light queries worse | Speed work |
| Tools that read more of the catalog fail, and columns are listed in no fixed order unless one is asked for | Features |

Its other changes to the fault check serve its features, or only count failures by their kind.

The last checks also left these small ones, with no script.

- Seen, and since fixed: a regular expression with a range that PostgreSQL rejects, such as `[\d-a]`, was taken (`TemplatesAndPatternsTest`). An infinite timestamp in binary got 22008 and not 0A000 (`ValuesTest` in `server`).
- Seen, and since refused when they are set (`VerifierTest`): a password with U+200B could not log in through libpq, and one of only soft hyphens gave 500.
- Seen once, and not traced: a node's death just as another's disk stopped erring left no cut until it was restarted, 15 s later. Ten bulks got 404 in one upgrade from f5f98ea, the first of them before it.
- By reading: the update `{"o": {"g": null}}` of the source `{"o.g": 2}` leaves the column at 2. If the metadata forgets that an index was lowered to no replicas, `accept-data-loss` may prefer a stale one. Both were later staged and fixed (`update_misses_the_other_spelling.py`, `metadata_loss_ignores_a_live_node.py lowered`).
