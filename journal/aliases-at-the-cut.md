# An alias is resolved as of the cut

**The problem.** 2b570f3 read an alias from the newest metadata, and the rows from a cut some 300 ms older. Two scripts showed it.
`repro/guards/alias_shows_half_loaded_index.py` fills an index and moves an alias to it, and the next query through the alias finds the index empty.
`repro/guards/alias_moves_inside_repeatable_read.py` gets two answers to one query in one REPEATABLE READ transaction.

## Options

Only the last was built. The others were ruled out by argument, so they have no numbers.

| option | why not |
| --- | --- |
| Refresh the target before the move is logged | A node that is late, or a held cut, still has an older cut. A refresh also gives up after 5 s. |
| Each node notes when it first saw the move, and asks for a cut from after that | It changes no format. But a node that hears cuts and not the metadata goes on with the old index for as long as its lease, so one cut gives two answers, and `min_cut` can go back in time. |
| Each cut carries every alias | Exact, and nobody waits. But an index may have 1,000 aliases, and ten cuts a second go to every node. |
| **Each cut carries a version of the metadata** | Chosen: one number a cut. |

## How it works

The assembler reads its metadata's version before it picks the instant (`Cut.metadataVersion`). A new assembler says 0 until it has caught up, so that no later cut has older aliases.
Each index records the version in which one of its aliases last changed (`IndexInfo.aliasedIn`). That includes changes on other indices: when an alias of two loses one, the other becomes the table.

A query through an alias asks for a cut whose version is at least that. Afterwards it checks, in a leased state at least as new as the cut's, that the alias has not changed since. So what an alias means is a function of the cut.
Plans are cached by the indices behind their aliases, and views only ever see indices, so neither needed a change.

A transaction that holds its cut keeps the metadata of that moment too (`HeldAliases`), and lays those aliases over later states. If an alias changed between the cut and the transaction's first statement, nobody remembers
what it was, and a statement that names it fails, as one does for an index that the cut does not cover.

**The price.** Queries through an alias wait for the next cut when it changes, and so do those through the index's other aliases. `POST /_aliases` waits for that cut before it answers, so later queries do not.
That also keeps one client who moves an alias in a loop from starving its readers. Several such clients could, until the readers time out. Queries that name an index never wait.

## Measured

Three nodes shared four cores of a busy machine. One client moved an alias 40 times in a row, each time through another node, while a reader on each node joined through it and noted each answer's cut. One run each:

| | answers | that differed from an earlier one at the same cut | median | p99 | a move's median |
| --- | --- | --- | --- | --- | --- |
| the rule turned off | 2,910 | 333 | 14 ms | 81 ms | 0.42 s |
| as built | 915 | 0 | 24 ms | 337 ms | 0.42 s |

With the rule off, `alias_shows_half_loaded_index.py` said `ok` all the same: the move's wait for a cut is enough for a client that asks only afterwards. So `OpenSearchConventionsTest` reads during the moves, and fails without the rule.

## Found on the way

- An alias of two indices passed for the one that the user might read, since the other had been filtered out of the metadata. It is hidden with the index now.
- `"is_write_index": false` was taken for no word at all, so an alias that was meant for reading took writes.
- Admission of bulks went by the name that was sent, so an alias had no window and was never refused.
- A write through an alias needs the metadata's lease, since nothing fences the old index. One that is under way during a move may go to either index, and its reply says which. Making the move wait for such writes
  would tie it to the slowest shard, and failing the write afterwards would have clients write it twice.
