# Fresh nodes collapsed in a flood of writes (758, of 43)

**Who found it.** A model's independent test of floods, at 5ab525a0. It proved the first two causes by a flag and a setting.

**How it showed.** Three new nodes that were offered 250 bulks a second for each core saved a third of what warm ones do, with a p99 of 5 to 7 s. `flood_stalls_on_flushes.py` failed again.

**The causes, and their fixes.**

| cause | fix |
| --- | --- |
| `-XX:+SkipTier2IfPossible` left trained methods interpreted until the best compiler got to them, which on full cores took minutes. | The flag is gone. They are still compiled eagerly, by the quick compiler first. |
| Beside any query, `WriterShares` held a flood's bulks for its full 2 s, parsed, and unseen by the door. | A bulk does not wait while most of it is for indices whose `WriteWindow` has refused in the last second. |
| Refusing cost a third of the cores. Each of a bulk's 500 items went through the JSON generator, in code that no training had run. | `RefusedItems` copies all but the id from the first item. The skimmer keeps its kinds for the second pass, and tallies once for each kind. |

**Measured** by `fresh_nodes_interpret_a_flood_of_writes.py`, on four cores of a machine whose other 28 were overloaded. A core then did about a fifth of the work that it had done for the finder, so the flood was about 30 times the capacity.

| build | saved a second | p99 to an answer or a refusal, s |
| --- | --- | --- |
| 5ab525a0 | 8 | 39.3 |
| without the flag, and with the shares' fix | 22, and 10 under a profiler | 4.1, 8.8 |
| with cheap refusals too | 32, 35, 22, 26, and 26 and 18 under profilers | 3.1, 3.6, **4.9, 4.8,** 3.8, **6.0** |
| the same, half an hour later | 17 | **6.8** |
| 5ab525a0 just before that, with the flag and the shares switched off, and trained on a quieter machine | 25, where the finder had about 150 | 4.6 |

**On such cores the script's 4 s are still missed in four of seven runs,** and the gain of cheap refusals is within the noise. A quarter of the first 10 s goes to the interpreter, and each thread waits twelve times as long as it runs. The 16 bulks that each node always takes are then seconds of work.

**What did not help,** one run each: six or nine compiler threads (7.2 and 6.1 s), nine without eager compiling (5.8 s), the quick compiler alone (7.3 s), and no shares at all (4.6 s).

**Tests.** `WriterSharesTest.aFloodWaitsOnlyUntil…` failed before. `RefusedItemsTest` checks the new answer item by item. The flag has only the scripts.

**The cost.** The flag had been chosen for the first joins after a first load: [a p99 of 1.2 s against 2.8](../warming-up.md#after-a-first-load-the-ahead-of-time-cache). That was not timed again. A reload that is fast enough to be refused no longer yields to queries while it is.

## The first second of a flood

On busy cores the script, and `flood_stalls_on_flushes.py`, still missed their 4 s. Times by the second of sending showed that nearly all the slow bulks had come in the flood's first two.

**The cause.** The window took everything on trust until a write was 250 ms late and 2 MB were under way. That was 112 to 180 bulks, on nodes that saved 25 a second. Bulks that were being parsed, or yielded to queries for up to 2 s, did not count at all.

**The fix.** A `ComingBulk` counts from before it is parsed. Beyond 16 bulks and the window it [waits half a second for room](../one-door.md#bulks), and is refused only if a flood has been found by then.

| one run each, on three cores beside 18 busy loops | p99 before, s | after |
| --- | --- | --- |
| fresh nodes, 250 bulks a second | 6.3 | 3.3 |
| after 12 s of 16 waiting clients, 140 a second | 8.1 | 2.9 |
| `flood_stalls_on_flushes.py`, on four cores beside a compiler | **4.5** | 2.1 |

**Test.** `WriteFloodTest.theFirstBulksOfAFlood…`. **What failed:** a wait that counted from the bulk's coming was used up by yielding to queries, and 66 of 103 saved bulks were still late in that test.

**The cost.** A burst of more than 16 bulks on a slow node may be sent up to half a second later. If more keep coming, some that used to be saved late get 429.

**Afterwards,** on four cores beside six busy loops, the script had a p99 of 2.9 s, and `mixed_bulks_collapse_writes.py` served 87% at worst.
Beside twelve, `flood_stalls_on_flushes.py` had p99s of 3.4, 2.3 and 2.1 s, but **said `BUG` for one cut of 5.8 s.** That is a known part of 43, and was not traced.
