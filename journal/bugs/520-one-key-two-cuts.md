# One cut key read two cuts, or an old one (520)

**How it showed.** Four guesses from reading `CutKeys` were staged on three real nodes, and all showed at e3577a30.

| case | what clients saw | cause |
| --- | --- | --- |
| A node is cut off | two cuts for one key, within its window | a keeper that reached no deputy decided alone |
| A node wakes from a pause | for 9 of 12 keys, a first statement with `freshness = latest` lacked an acknowledged write | the keeper opened windows with proposals that had lain in its sockets |
| `max_staleness = 3s` | an answer from a cut of over 4 s | a key's cut was never tested for its age |
| A pooled connection had read a newer cut | 40001, which blamed `min_cut` | the connection's last cut was held against the key's |

**The fix.** [Most of the metadata's voters must have voted](../cut-keys.md) for a cut. A proposal carries the keeper's own time of its last answer, and is dropped after 3 s. The age is tested, and only `min_cut` is held against a cut that was asked for.

**What stays.** A key that never pauses must move on at some moment after its window, or its cut would grow old without bound. Nothing tells one load from the next, so that can be neither mended nor refused. A key for each load avoids it.
Letting a connection keep the old cut for a moment was weighed. A load's panels are on different connections, so some would read the old cut after others had read the new, which is [660](660-a-key-goes-back.md).
And where loads overlap without end, each shares a moment with the next, so keeping all of them whole means never moving on. `CutKeysTest.aLoadThatMeetsTheEnd…` shows both sides of the rule.

**Tests.** `repro/fixed/one_key_reads_two_cuts.py` failed in all four cases before. `CutKeysTest` deals restarts, pauses, partitions and changes of voters in simulation.
