# How long the tests take

`bin/test` took 19 min 40 s against an aim of 15, on 32 cores of which it used few. The tests on real processes were 12 of those
minutes, and two classes 7: `FaultCheckTest` (213 s), which mostly waits for timeouts and restarts, and `StrainedTest` (191 s).
Shortening either would weaken it.

Maven's `-T` was not tried, since each module needs the one before. Building for the launcher beside Maven would save
at most half a minute, and two first builds would download into one cache at once.

So classes run side by side, in one JVM for every two cores and 6 GB, and at most four. A two-core machine runs as before. A
cluster now holds the first port of its block, so that another cannot take the ports of a node that is down.

| seconds | one JVM | four |
| --- | --- | --- |
| `shard` | 84 | 31 |
| `cluster` | 170 | 68 |
| `join` | 90 | 73 |
| `acceptance` | 733 | 351 |
| all of Maven | 1,180 | 638 |

Each is one run, the second on a machine that was busy with other work, and with a few more tests. What remains in `acceptance`
is `FaultCheckTest`, which starts late and takes as long as before.

## Tests that could fail by chance

b6c57f5b failed CI in some acceptance test, whose name was lost with the log. It passed twice on another machine. We found three ways to fail by chance, and cannot say which it was, if any.

- Classes ran in the file system's order and shared clusters. `JdbcTest` always failed after `LoadTest`, which left an index behind. Each class has its own cluster, and they run in alphabetical order.
- OpenSearch, as the reference, once left a document off a page. `SearchTest` asks it for all hits, and takes the page itself.
- A short fault check could draw no `latest` read, and so miss a planted bug. It deals the same mix from a deck, which gives up long streaks of one kind.

Each test that needed OpenSearch copied its jars again, in place, under any that was running. Four at once failed three times to start it. They are now copied once.

80bd00fc failed CI twice over, with every row right.

- `RandomPlansTest` asked that one of 100 star joins be divided among tasks. With projections dropped at random, 2.4 were on average, and none in 5 of 30 seeds. The plans now go on until one is, and each is still checked.
- `RepeatedQueriesTest` ordered by `coalesce(price, 0)`, where 0 ties with 0.00 and a `LIMIT` may keep either. The stand-in is now -7, which still has another scale than the column.

## Five JVMs

The acceptance tests had grown to 31 minutes in four JVMs on 16 cores, beside 25 for the other modules. So up to five now run side by side.

## One queue of jobs

At 09c368c4 CI took 31 minutes on 32 cores: modules waited for one another, ten fault checks ran in turn, and the guards began last. The aim for the queue was 15, and it is missed.
Its one full run, at 79faffc7, took 31 minutes on 28 cores, for 285 jobs and 3,883 tests. It checks more: a rolling upgrade, saved folders of every format, and a tenth of the fixed reproductions.

That run had no recorded cost for any acceptance class, so each was charged 2.4 cores and only one fitted a bay. Small jobs filled the gaps, and those that need a whole bay waited for one to drain. Such jobs now go first, and the costs are recorded. Neither has been timed.
The simulations alone keep bays full for long: `CutSimulationTest` took 778 s of four cores.

It failed seven tests. Five had plain causes: a stuck cut in one simulated upgrade, three metrics without help, and three tests that still expected what had just been refused on purpose.
`HungryTest` got 53200 in place of a timeout while other work held the memory. That work is presumably its earlier tests', so the case now runs first.
`earlier_build_opens_a_later_folder.py c8af770` had been ported wrongly from `OlderBuildTest`: it looked for the refusal in the old host's log, where that test had read this build's own output.

**`EndlessExpressionTest` on one core.** A dump showed one carrier, busy with tasks that had yielded, and six threads that had never begun. A real node reserves spare carriers, and test JVMs did not. With 16 it passes on one core in 4 s.

## A count that rested on idle cores

`PagingTest` failed once on crowded cores, with 7 scans of the projection where it wanted 8. With one thread it always fails, with 6. Once a part of a Bloom filter overflows a page, the later parts are read in one scan in order, as intended.
So only the wasted scans of helping threads had made up the count. It is now asserted where it is a promise: for lists, and for filters that fit. And every page that begins at a key batch must try the projection, which was not checked before.

## A guard that could no longer be staged

`old_survey_empties_returned_index.py` killed an only replica's node and restarted it beside a paused peer. Since bug 410 was fixed, such a replica waits for that peer, so the index never turned green.
The node now stops cleanly, and a port that never answers keeps the survey waiting. The pause comes a second later, after the greeting that bug 500 added. The verdict is unchanged.

## A hunt for races in the tests

Three runs of CI in a row failed by one test of over 4,000. The last was `LastCopyTest`, which looked in `forgotten/` as soon as health was green.
Green speaks only of a group's members, and a node that was given up sets its replica aside on a thread of its own. With that thread held for 4 s the test failed in both of two runs, with CI's message.
Nothing was lost: each such replica was kept, in all six runs. The test now waits, and asks for the replica's `whole` mark too, where an empty folder would have done.

| kind | where | mended by |
| --- | --- | --- |
| An effect on one node is read after a wait on another | `LastCopyTest` | waiting for the effect |
| Ports | the queue gave reproductions 10000 up, 400 each. From the sixth at once they overlapped the 12200 to 12999 of `cluster`'s tests | beginning at 13000 |
| A refresh succeeds though it gave up, after 5 s or on a node that is 1.5 s late | the shared loaders of `acceptance`, whose nodes are cold | `Visibility`, which asks until no shard has failed |
| Several steps must fit a real window | `PanelsTest` gave a write and two queries 4 s | 15 s, and a second key that shows a window's end |
| A library's default limit | Awaitility's 10 s, in some thirty waits | 40 s, in `pom.xml`. A minute was tried first, but the product's own 60 s timers could then have ended some waits |
| A limit with no slack, on shared cores | a stop on a hung disk takes 14.3 to 14.4 s, and its guard allows 15 | a bay to itself |
| Who leads is assumed | `two_of_five_down_ends_metadata.py` needs one of n0 to n2 | restarting any other leader |

Only the first was seen to fail. The others were found by reading. Single writes with `refresh=wait_for` inside tests still take its reply on trust.

**What found nothing.** Each was done in a copy, on cores that carried several times CI's load.

- Sleeps of up to a second in the replicas' threads, in the adoption of a state and in schedulers, over the tests of `cluster` that have nodes.
- A patched `java.base` that sleeps for up to 15 ms, and rarely 300, around a future's dependents, before a pool's task and after an unpark. It ran under most tests with threads in the other modules. Another made threads start up to 300 ms late.
- Both in real nodes, with every cut 700 ms late, under the shorter classes of `acceptance.clients`.
- The bounds that rest on a fresh seed or on chance. Those of `RandomPlansTest`, `TopGroupsTest` and `ConcurrentNumberingTest` that were printed held four times over or more. `PlacementPlannerTest` passed 2 to 71 more runs of each test that loops over seeds, and 20 to 2,000 of each other.

Stopping the JVM for 0.7 to 2.6 s every 3 to 14 s failed two classes of `cluster`, and both were left as they are.
In `SilentWitnessTest` twenty cold nodes in one starved JVM kept no leader for 20 s. In `DeletionTest` no leader of the metadata lasted much over 16 s, and by reading, each new one begins the wait for a hung node's lease afresh.

**A wrong start.** The first sleeps used `parkNanos`, which swallowed a scheduler's wake-up, and no cluster formed.
