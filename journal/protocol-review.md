# Attacking the protocols by reading them

The replication, recovery, write, cut and scan protocols were read by someone who had written none of them, looking for
a history that loses or doubles a write, gives a wrong answer, lets a stale copy speak, or leaves the cluster stuck.
Each finding got a test, which was seen to fail before the fix. The failed attacks below are arguments, not runs.

The four worst share a cause. The doubtful-copy simulation had no membership change, and the membership stories had
no fault in the middle of a change. It has them now: see "A second look" below.

## Found and fixed, worst first

| | history | harm | test |
| --- | --- | --- | --- |
| 1 | A group grows from one voter. That voter is wiped, refilled from the start of the log, and restarts halfway. | Its log ends where it was the only voter, so it is trusted at once and leads with a fraction of the writes. | `HalfChangedTest.aCopyRefilled…` |
| 2 | A disk is copied while a second copy is catching up, and restored later. | The mark `alone` was already gone, and the log still named one voter. A count gave 20 of 40 acknowledged documents. | `FormingTest.aDiskFromWhile…` |
| 3 | The leader's disk is lost during a change of voters, and the voter on its way out has the best log. | That copy may not stand, and nobody may outvote it. No leader came in 60 s, and none ever would. | `HalfChangedTest.theLeaderIsLost…` |
| 4 | The leader merely restarts during such a change. | The voter on its way out times out, and Ratis stops it voting. It still counted as trusted, so no roll call began. Stuck likewise. | `HalfChangedTest.theLeaderRestarts…` |
| 5 | One byte of a name changes in Ratis's file of voters. | The copy believed in a voter that does not exist. Ratis also only logs a failure to write that file. | `DamageTest.aChangedName…` |
| 6 | A leader that was out of reach during an accepted loss hears of the new epoch a moment before its copy closes. | It vouched for dropped numbers under the new epoch, and the ledger would keep them. | `DataServiceTest` |
| 7 | A node comes to lead the metadata before its own catalog has caught up. | The ledger dropped the indices that the catalog lacked, so a later cut could go backwards. The test shows the dropping. | `CutServiceTest.aNewAssembler…` |
| 8 | A write is turned away by a hand-over that then fails, or by a full queue. | The leader gave the same refusal to every resend in that term: 20 s, then a 5xx. | `GroupCopyTest.aWriteTurnedAway…` |
| 9 | All the writes to a shard between two checkpoints fail, and the copy restarts. | They had moved its clock, which was not committed. An expired tombstone came back, on that copy only. | `GroupCopyTest.aTombstone…` |

Where there was a choice:

- **1.** Refusing to trust a lone voter at the gate is not enough, since Ratis elects a lone voter without sending a
  message, and commits. Throwing away every half-filled copy at a restart would discard entries that it has acknowledged.
  So the leader sends such an old entry with today's voters in it (`Ration`), as a snapshot already does.
- **3.** A roll call could pass over a log that may not stand. But that log may be the only one left with a committed
  entry, so it would trade a stall for a silent loss. Instead that follower trails the leader's disk and one follower
  that can stand, for the round trip that a change lasts.
- **7.** The ledger could record the catalog's version, and a new assembler wait for it. That delays cuts in a failover.
  Instead only the pruning waits.

## A loss that nobody declared

We rolled back the disk of an index without replicas, on three real nodes. Health was green, `_count` gave 48 of 60, and
SQL failed with "behind the cut", because the ledger keeps the higher numbers. Accepting the loss was refused, as every
group had a leader. Queries came back when new writes had used those numbers again, in the same epoch.

Now a loss can be accepted on any index. And with each answer a leader gives its newest numbers. If they are below what
the ledger held when it was asked, writes are gone, whatever the clocks did. The ledger then moves that index to the
start of its next epoch, so the verdict outlasts the assembler, and queries fail with the command to run.

This is a net with a hole: it misses a loss of writes that no cut had held. It also missed one that new writes covered before the first
answer, [until the ledger named entries](bugs/10-lost-numbers-used-again.md). Health stays green. A false verdict would need an operator, so it matters that the cut simulation, where a
verdict shows as a stuck index, gave none in 5,000 seeds.

## A second look

### Changes of voters in the simulation

`MovingStory` adds, removes and swaps voters, strikes in the middle of a change or a refill, and loses one disk at a
time. With the fixes of findings 1, 3 and 4 taken out it fails, and those are now planted bugs. Finding 2 lies in the
folder's marks, which the story assumes. With every fix in, 13 of its first 300 seeds failed. Some of that was a bug in
the story, which wrote to a leader that had resigned. The rest, and longer runs, showed these:

| | history | harm | fix |
| --- | --- | --- | --- |
| 10 | A disk goes back to when the voters were `a` and `b`. `a` has left since, and is just joining again, nearly empty. | The two hold a roll call of their own, and replace committed entries. | Until it has been trusted, a copy also needs a report from every member that the metadata names. |
| 11 | Two voters add a third. The leader restarts, goes straight to the new voters, commits with the newcomer, and its disk goes back. | The two old voters hold a roll call without the newcomer. Likewise. | With two members, the nodes that they are moving to must report as well. |
| 12 | A removal ends in one log only. That copy restarts, and the leaver's disk is lost. | The best copy counted two trusted voters as a quorum, but they still needed three of four. Stuck for good. | Only copies that name the same voters count towards an election. |
| 13 | The leader ends a change, a batch to the newcomer stops just short of that entry, and the leader's disk is lost. | Finding 3 again: the best log may not stand. One seed in 5,000. | The newcomer trails until an heir has that entry (`Trailing`). |

Three of my own fixes were wrong, and the simulation said so. Members noted only at opening went stale, and a roll call
then waited for a deleted copy. A newcomer that was not yet a voter blocked a roll call with a better log. And a newcomer
that trailed a doubtful heir could not commit the marker which that heir needed. 5,000 seeds pass now. 10 and 11 have since
got stories on real Ratis, in `HalfChangedTest`. 12 and 13 have none, and the model's account of Ratis comes from reading it.

The fix of 10 has a price. If every copy restarts after a dead voter has been removed from the log, but before the
metadata has recorded that, the group waits for that voter or for an operator, as it would have a moment earlier.

### Scans that gave up too soon

Run for 5,000 seeds, the simulation of scans failed three (2355, 3146 and 3773). A scan gave up just before its copies had
been out for 3 s, or up to 1.6 s after two of them were back. One ping is out at a time, so a lost one hides a node for a
second, and old silence still counted against a node that had since answered. Patience is now 4 s, and such silence is
forgiven. The test is unchanged, and passes 25,000 seeds. No timeout can rule out a copy that returns just before it ends.

The same simulation now catches a planted rewind that is off by one. Its workers are models, so that shows only that the
number reaches them unchanged and that a missing row is seen. `ShardPropertyTest` and the fault check test the real rewind.

### The engine's new paths

Key filters, spilling, divided joins, projections, packed documents and shared readers were read for wrong answers, leaks
and hangs, and reading found none. `StrainedTest` forces the first three on the small tables of the comparison with
PostgreSQL, and checks that they were reached. Its first run found a divided join that failed with an index out of bounds.
That was gone after 6695ab8, which had landed meanwhile and keeps a share's reports apart from the whole query's; I did
not trace it ([that was done later](bugs/50-divided-join.md)). Then 9,000 random joins (3,000 on three new seeds, under three settings) and the 347 handwritten cases under
each setting gave PostgreSQL's answers. Nothing is written during those queries, and no node fails.

## A third look

The first two left a list of risks that had been argued about and not run. Each now has a test, and those in the table were seen to
fail without their fix. 15 and 17 were not on the list.

| | history | harm | fix | test |
| --- | --- | --- | --- | --- |
| 14 | A founder returns with a disk from its time alone, or with none, while the others are down. | It led alone after 1.5 s on the old disk, even with the others among its seeds. And `cluster add-node` never made them seeds. | A lone voter waits for every seed. Local nodes get each other as seeds. | `FormingTest.aDiskFromItsTimeAlone…`, `LauncherTest` |
| 15 | The same with the old disk and one seed, and then the others return. | They took its state for the cluster's, and **deleted their copies**: 20 of 40 documents were left. | Only a rescue takes a group back to one member, so they refuse such a state. The seed gives way when it hears their roster. | `FormingTest.aSoleSeedThatWentOn…` |
| 16 | A copy wins a roll call, the power goes, and it returns without its disk. Later the disk is put back. | Nobody had stored the pledge, so the term was used twice, and logs that differed passed Raft's check. A committed entry was replaced in 20 seeds of 20. | The pledged term is synced. | `FoundDiskStory`, `DoubtfulDiskTest.aPledge…` |
| 17 | Finding 10, on real Ratis. | A copy began calling the roll as it opened, a moment before its owner named the members. The model is told first, so it could not show this. The test stretches that moment. | No roll is called until then. | `HalfChangedTest.anOldDisk…` |
| 18 | An index with replicas has one copy in a cluster of three, because it is older than the other nodes or they could take none. | Writes were acknowledged on one disk. | They wait for a second copy. | `FormingTest.amongThreeNodes…` |
| 19 | An accepted loss of metadata sets the ledger back. | Cut ids were used again, and a node that had stayed up ignored the new cuts. | Forcing a group skips a million terms, and ids go on from a floor that the term gives. | `CutServiceTest.idsGoOn…`, `MembershipTest` |
| 20 | The power goes soon after the data folder is made. | Its name was never synced. We did not lose one; the test only watches the syncs. | Opening syncs the folders above it. | `DataFolderTest` |

`FoundersTest` now forces the race that 97007f2 fixed, in which an index was laid out before the founders were listed.

Where there was a choice, all settled by argument:

- **16.** The random simulation never drew this, since it takes a backup at one exact moment. The sync costs time when all of a
  node's groups call the roll at once, and a retry would sync again, so a pledge gets 5 s and not 1.
- **18.** Refusing to create such an index would miss the one that was made before the cluster grew. Placing a copy on a node
  that is down would keep the group from starting, as its first roll call needs all. Two copies are enough for promise 5, since both must
  sync each write. The price is a pause in writes when one node grows straight to three.
- **19.** The count of rescues is in the metadata, but is recorded only after the forced group has a leader, which is already
  publishing by then. The wall clock may step. The term changes in the same restart as the voters.

**The scrubber loses nothing within the promises**, and is unchanged. A damaged copy gives up its log for a peer that may lag, but its
blank successor is doubtful, so the group waits for the third copy (`RecoveryTest.aDamagedCopyThatGivesWay…`). A loss takes a
second bad disk. Keeping the damaged copy until a peer had caught up would narrow that, and serve queries from damaged files for longer.

## Deletions, slow nodes, late fields, encodings and founding

These five were read soon after they were written, again by someone who had written none of them. The reading was short, and
only the findings were run. It found no lost write and no wrong answer, and these ways to stop cuts:

| history | harm | fix |
| --- | --- | --- |
| The assembler is cut off from all but one voter, in a cluster of 8, 16 or 30. | The two are a majority, so it stays. Only four nodes were ever tried as a way round, and that voter was not among them. Cuts stopped. | A peer that is known to be prompt is tried first. |
| A leader reaches only one follower, and four of its other fellows are listed first. | Likewise. | A small cluster tries all nodes at once. In a large one, a node that is of no use makes room for the next. |
| The first history at 30 nodes, once that was fixed. | The heads of branches were reached again a moment apart, so the last were passed over, for one unreachable deputy after another. Cuts took 6 s. | If the first deputy is late too, a head that answers again gets its branch back. |

All five cases of `FewLinksTest` failed before. Pinging silent peers less often was tried for the third, and changed nothing.

These attacks failed, on paper:

| attack | why it fails |
| --- | --- |
| A deposed leader of the metadata goes on granting leases | Each ends within 10 s of a quorum's last word, which came before the next term began. |
| A node that reported its copies closed restarts, on any disk | It opens no copy of an index until a quorum has confirmed its metadata. |
| A group that never started is not fenced | No node sends writes to an index that is not open. |
| A write that failed on a detour is reported as not applied, or applied twice | Any failed call counts as unanswered, and a resend names its term and id. |
| A clock probe takes a detour, or its way changes | A bracket needs only the times of sending and receiving. |
| A follower takes the lead from a doubtful disk | It and its allies must be trusted, and it wins an ordinary election. |
| Copies differ in when they heard of a field | A value depends on the source and the column alone. |
| A request to found a cluster outlives its answer, or a restart | It is kept in memory, only while the operator waits. |

Still open from this reading:

- The cap on the hold stops cuts where a leader's quorum is near and the assembler is far. In simulation, with two sites and steady
  writes, cuts were fresh at a round trip of 150 ms between the sites, and stopped at 300 ms. With leaders at both sites, no
  place for the assembler helps.
- In a cluster of over 16, the search for a way to a leader that reaches one of many fellows goes four at a time. It was not run.
- A fence takes a group's smallest quorum from its members and its target. A target of one node that was given up may have left
  one voter, which is its own quorum. Today only draining a cluster down to one node gives such a target. It was not run.
  (Lowering `number_of_replicas` now gives one too, and [that target is never given up](learners.md#what-it-touched).)

## Open

- A sole seed with a disk from its time alone, started while every other node is down, has exactly the inputs of a one-node
  cluster's restart. No protocol can tell them apart, so what it acknowledges then is lost. (One with an empty disk used to found a
  second cluster. [Founding is now the operator's act](forming-a-cluster.md#founding-is-the-operators-act).) [A sole seed now admits nobody](bugs/04-sole-seed.md), and one that grew earlier starts only with more seeds.
  Finding 15 was run with the others down. With the others running but cut off from the seed, it was not.
- Two accepted losses of metadata, of which the second is on a copy that missed the first, skipped to the same terms and cut ids. [That is fixed](bugs/15a-two-losses-of-metadata.md).

## Attacks that failed

| attack | why it fails |
| --- | --- |
| A vote is forgotten, as Ratis does not sync the folder after renaming its file | The marker commits without that copy, so the candidate either blocks it or lacks it. |
| A killed process leaves entries unsynced, acknowledges them after its restart, and then the power goes | Opening syncs the last log file, and earlier ones were synced when they were closed. |
| The log is dropped past what the shards have on disk | Shards commit, then the checkpoint is synced with its folder, and only then does `durable` move. |
| A crash between the steps of installing a snapshot | Either folder alone opens, and a log that has been overtaken is dropped at opening. |
| Parts of two large entries are joined across a change of leader | A leader starts with a first part, and each part names its term. |
| A resend reaches an older leader after a newer one took the write | The newer one was ready, so the older term can commit nothing more. |
| A refusal with a 4xx follows an attempt that may yet arrive | After one unanswered attempt, refusals are retried and end in a 5xx. |
| A document that makes every copy throw at the same entry | Long terms, deep nesting and half surrogates are refused first, by the bytes and the mapping alone. |
| A deposed leader reveals a write that a cut lacks | Its successor had applied that write before it vouched for any instant, and it cannot itself pass the term check. |
| Raising a number to the ledger's tears the cut | That write was committed by an earlier instant, so its causes had been revealed by the later one. |
| A merge slips into a commit and drops a row that a reader needs | The commit's floor is read when its segments are fixed, and a merge drops only what a flushed write superseded. |
| An old row shows through after its tombstone is merged away | The row is still marked as superseded. |
| A hedge and its rival both deliver | Taking a page closes every request that covers a cursor which it moved. |
| A key batch means different keys on two copies | The order of the keys travels with them. |
| A sort bound from an abandoned request drops rows | The better rows exist at the cut, and whoever takes over their shards delivers them. |
| The transport delivers a request twice | It never resends, and a broken connection fails its calls. |

## Reuse, shortlists, trees and relays

The later protocols were attacked in the same way, again by someone who had written none of them. Two things were found, each
first on real nodes, and each has a test that was seen to fail before the fix.

| history | harm | test |
| --- | --- | --- |
| A query that stops early is repeated: `SELECT max(a.n) FROM o a JOIN o b ON a.m < b.m`, on 100,000 rows. | It takes 0.35 s from a shortlist. Its kept answer also counts every pair, and a build had no limit, so the second and third askings ran into `statement_timeout`. | `ReuseTest.aBuildThatTakes…` |
| A query or parameter sent as JSON spells half a surrogate pair. | It became `?` on the wire and in the key of kept answers. Of 24 rows that held `?`, it matched 17, and then all 24. This is older than reuse. | `HttpSqlTest.errorsHave…` |

A build now gets 3 s and the time of four ordinary runs. A limit on its cost would not do, since workers report nothing of the pairs that they try.
Having the asker stop waiting is what once kept a cluster overloaded. The price is that such a query is 3 s slower at each try. Tries grow rarer, but
start afresh after 90 s without an asking. The limit was not tried on `large` or under overload, where it may put off a build that would have paid.

Two runs found nothing. The random plans and the random repeats passed with `-Dplans=1500` and new seeds. And for five minutes four nodes, with eager reuse,
relays and divided joins forced on, took overwrites and deletes through seven kills, three pauses, a new mapping and a recreated index. Nineteen forms of query, some
asked only every 50 s, were compared with the cache on and off at the same numbers. All 1,145 pairs of answers were equal, 883 of them from kept answers, and the 71 errors
were the same both ways. That compares the engine with itself. The rest are arguments:

| attack | why it fails |
| --- | --- |
| A merge, a restart or another copy has dropped rows that a patch needs | The scan of changes refuses a start below the floor, and reads the floor after it has fixed its parts. |
| Two plans share a hash, or `1` meets `1.0` | The hash only decides whether to ask. The key is the encoded plan, with typed constants, `now()`, and each index's UUID and epoch. |
| A setting changes an answer | The only time zone is UTC, and a query that says how keys travel is not reused. |
| A field is mapped after its documents were written | Changes are read from the same columns as scans, and never from the source. |
| A cancelled look-up reads as an empty one | A closed run throws, and any failure drops the kept answer. |
| A row that has gone divides by zero in a patch | The answer is dropped, and the ordinary run decides. |
| A row that ties with the last spare one vanishes | Only rows that are held are taken away, and too few cause a reload. |
| A kept answer reaches someone without the right | The asker plans the query against the indices that its user may read, before it asks. |
| A shortlist's second try joins a table left from the first | A table is dropped when the flow that probes it ends, and only flows below that one can fill it. |
| A row left off a shortlist ties with its last | Only rows strictly before that one count. |
| A stint resumes on a node that orders the keys differently | A share that can resume sends only filters, so its cursors name no batch. |
| Two ranges in one request each take the other's cursors | Each range has a request of its own. |
| A dictionary grows after places were looked up | Places are resolved again for each run of rows. |
| A reader older than a projection's settled bits, or of some lanes only | It falls back on the bits as sorted, and on each added row's origin. |
| An early aggregate meets the NULLs of an outer join, or an `OR` gives a pair twice | Only plain columns go first there, and each arm excludes the earlier ones, NULL counting as false. |
| A paused relay delivers a write long after its resend | It names one term, and a leader whose memory does not reach back to it refuses. |
| A relay restarts between a probe and a question | Its clock has a new id, so it asks nobody below. |
| A delta is applied to another state | It names the version and checksum, and is applied to the state that the poll was sent with. |
| A direct write to a socket overtakes a queued one, or a call's timeout is missed | The first is made only when nothing is queued, under the same lock. The timer is dropped before the calls are gone through. |

One doubt was not tested. A candidate that wins the tie at the pre-vote holds its own back for as long as it stands. If it can answer its rival but not call it, and
the third copy is down, nobody is elected. That takes two faults, so it breaks no promise.

Three tests that their authors had changed were checked too.

- `SharingTest` went from 4 MB to 768 kB, because replies are now measured encoded, and at 4 MB none is too large. It is as strict: it still fails if the size check is taken out.
  Its one failure at that size was a real bug in spilling (bcbcf68).
- `BigJoinsTest` turned the cache off. It is as strict: that is the path that it always tested, and its assertions are unchanged.
- `RelayTest` went from under 385 requests to at most 22 more than an undisturbed twin, now 388. That is tighter on what a fault costs, but
  no longer bounded the healthy scan. The twin must now stay under 385.

## Projections, the scheduler, idle cursors and paced checkpoints

A short reading by someone who wrote none of them, looking only for wrong answers, lost writes, crashes and hangs. It found none of those, and one query that failed.

**Found.** `EXPLAIN` failed with an internal error on a node whose own replicas could not serve the cut. Its sample then went through an exchange, which made the
node's own page on the caller's thread, and since the scheduler came only a task can do that. `EngineTest.aNodeWhoseOwnReplicasCannotServeStillExplains` failed before the fix.

**Two tests were added,** and each was seen to fail on a planted bug.

- `ScanTaskTest` holds one key batch back until the last has given its rows, and then overflows it. It fails if the worker takes rows as they come, or uses no `KeyBatchOrder`.
- `IdleCursorsTest` now kills a node while a cursor lies idle. It fails if the rewind forgets the pages that it drops.

`ProjectionPropertyTest` also passed 120 new seeds, from 9000. The rest is argument:

| attack | why it fails |
| --- | --- |
| A scan or a write touches a projection that was dropped | Scans are counted, the count never rises from 0, and freeing takes the lock under which writes are followed. A closed arena would throw, and not crash |
| A stamp hides a row from an older cut | An epoch is settled only for readers at or past all its writes. A reader older than the build is refused |
| A shard reopens, or arrives by snapshot, under its old number | Members are known by identity, so it is read from its segments |
| A value outside the packed range, or a range of 64 bits | Later rows go to the second run, which is not packed. A wide field starts on a byte. Offsets are longs |
| A reader meets a dictionary as it grows | The table is filled again in order of code, so a later code still marks a slot that was free |
| A task gives up its core under a lock that others take | Of the locks in `exec`, `view` and the shards' scans, only a view's is held at a checkpoint, and others wait for it without a core |
| A cancelled query keeps its ticket or its place | It still runs as far as its first checkpoint, and leaves its place in a `finally`. The ticket closes with the statement |
| Spooled rows overtake others, or a rewind skips a page | Only the oldest batch is spooled, and spooled blocks are read first. A rewind takes each shard's earliest cursor among the pages not yet given |
| Overlapping checkpoints free too much of a log | A round waits for its groups, so no group overlaps itself. The position is taken before the commits, and recorded after them |
| Part of a snapshot is installed | The install names every file's size, and a failed sync stops it |

**Not read:** Ratis's own closing (of `Applier.close`, only our side), the windows and rates of admission, and how segments load their columns. Nothing was run with threads
racing on a projection, or with more than 2^31 bytes. Group commit (4b5f34f), and the Raft and planner parts of learners (96f65a3), had a short reading by
another who did not write them, who found nothing.

## Splits, keys as numbers, and external versions

**Found and fixed: `accept-data-loss` emptied groups that had lost nothing.** It counted only replicas that were open, and replaced a group that had none by an empty one.
Just after a split, the metadata names children that no node has opened yet. Run at that moment, on a healthy cluster, it dropped all 200 documents of the test. So it did just after a
restart, which was older than splitting, and is when an operator is likeliest to run it. It now waits while a node that answers is behind in the metadata, or has intact files of the group or
of its parent and has not failed to open them. Both stories are in `SplitTest`. They race with the opening, and each failed on its first run without the fix.

**Found by reading, before aliases were released.** A bulk that named one index both directly and by an alias sent the two parts side by side, so writes to one id could change places. They are now one part.
And a paused node can go by an alias's old index until its lease ends. That was first only documented, and then mended: a change of aliases now waits, as a deletion does, until every node has it or has lost its lease.
`LeaseSimulationTest` fails if it waits only for the nodes that respond. A second reader of that change (b6dffd1) tried a deposed leader, leases from the last term, a restart and polls out of order, and found no defect.

| attack | why it fails |
| --- | --- |
| A child is trusted at once on a node where it has voted before | The shards leave the parent when they are inherited, so they can be inherited only once. A child that began empty is noted as passed over |
| The parent closes, or is deleted, while a child takes its shards | Children hold a lock that the parent needs to close. It is deleted only when no child here may still inherit |
| The parent's late checkpoint or snapshot touches shards that a child now writes | A shard may always be ahead of its checkpoint, and an overtaken checkpoint is not recorded. The snapshot's paths no longer exist |
| A sealed leader vouches for an instant after a child's write, or a `GET` reveals one | It vouches only for instants before it applied the seal, and looks for the seal again after each read |
| A resent write is applied again by a child or a grandchild | Outcomes are inherited with the index from which they are complete. Parts keep their shards in rising order, so results line up |
| Nodes are killed between two renames | **Run:** 13 splits of 24 shards under writes, with `kill -9` of one to three nodes within 100 ms of the first child beginning to inherit. In 7 a killed node had shards in an unfinished child, and in 6 a disk was also wiped. No acknowledged write was lost or applied twice |
| A number is read by the wrong dictionary after a restart, replacement, hedge or relay | Every run of numbers carries its dictionary's random name, and a code never changes its text. A list that cannot be translated whole is sent again as text |
| A key's sum is above its bound | An aggregation gives each group once, even after it spills. Negative parts count as 0, and a NULL that sorts first as infinite. Sums of doubles never take this path |
| Sums pass 2^63, or differ by less than a double can tell | **Run:** `TopGroupsTest.sumsBeyondABigint…` (new), which fails if the bound ignores a sum's wraps |
| Versioned writes and deletes race, each bringing dynamic fields, while a split is killed | **Run:** 8 more such splits, of 600 ids each, with 59,000 acknowledged writes in all. Every id ended at its highest version, with that write's field, and no write was refused that should have won |
| Replicas disagree on a tombstone once `gc_deletes` changes | The setting travels in the log, and the time through which tombstones have expired is in each commit, and never falls |

A scan of 5,000 rows once reported 55 bytes shipped. That was no stale answer. Pages that stay on their node count as nothing, so only the request is counted. Of 60 such scans on three nodes, 28 reported
59 or 60 bytes, and all 60 had every row.

**What remains.**

- A replica that missed the seal deletes the parent at once. If the two that had it then lose their disks before it is filled again, `accept-data-loss` has nothing to go on with, where before a split it would have had that lagging replica.
- `accept-metadata-loss` that forgets a split deletes the children's files.
- The renames rest on a file system that moves a folder atomically across a power cut. If a shard were found in both places or in neither, that node would start the child empty. No real power cut was tried.
- `accept-data-loss` can still miss a replica in the instant between a restarted node's first metadata and its look at its folders.
- Groups that the bounds rule out are never computed, so an error in one of them, such as an overflow, is not raised.
- External versions and dynamic fields are not in the fault check. They have met only the eight splits above.

**Changed tests.** The day's changes to tests of faults were read by someone who did not make them, and two were weaker. `RandomPlansTest` had stopped losing replies in both cases with numbers forced on, after a failure that was not recorded. The loss is back, and four seeds pass with it. And `split+FAULT` first struck within 0.4 s of the seal, and now within 1 s. That reaches the later steps, but each run is less likely to hit the early ones, where it had failed. It stays so, since the wider timing has a failing seed of its own.

The model of Raft now feeds learners only once its leader has committed an entry, which is what
`RatisRun.feed` does. Two kinds of statement in the analytic memory fuzzer were rewritten soon after it was added. The earlier forms were run again, 160 statements, and ended no node. One got 0A000, which the fuzzer does not accept.

## External versions, dynamic fields, arrays and aliases

[That change](opensearch-indices.md) was read by someone who did not write it, and attacked with throwaway scripts on running clusters. Nothing lost a write or
gave a wrong answer. The one defect was that the general help did not list `import`.

| attack | what happened |
| --- | --- |
| A newer build replays an older one's log differently | f5f98ea took 356 odd documents into each of two indices, one mapped before and one after, then updates and deletes, and was killed with all of it only in its log. The new build gave the same rows, sequence numbers and sources |
| Replicas forget a tombstone at different times | `ShardPropertyTest` passed 40 new seeds with versions. Of its 12 usual seeds, 8 fail if the time of expiry may fall, and 7 if a commit's is not read back |
| A value stops the replicas that apply it, or differs when its field is mapped late | 920 documents of huge exponents, broken addresses, extreme dates and deep nesting: each got 201 or 400, and those accepted had the same values either way |
| Writers on three nodes race to give one name different types | Each document was saved or refused with 400, and the counts agreed |
| An array is filtered, sorted, grouped or joined wrongly | 157 queries gave the same rows as over `VALUES`, with `= ANY` hidden from the planner there. They ran on three nodes, and on one with projections and numbered keys forced |
| A delete that finds nothing, and takes a number, upsets a view or a projection | Under such deletes, queries of arrays, coerced and late fields were patched 114 times. Every third round was compared with a full run, and agreed |
| A kept plan or view outlives its alias | The first query after the swap read the new index |
| A backup loses an option, or its restore refuses a document | Six such indices came back with equal rows and mappings |

**Risks that remain.**

- None of these runs had a fault or a split in it, but for the one kill. `import` and `_mget`'s use of memory were only read.
- A write that had already been routed by an alias when the alias moved still goes to the old index.
- A date format that names zones by region takes their rules from the node's JDK. Replicas on JDKs with different rules could give one source different values.
- Every new field has an option, so its column now carries its whole field, in each scan's request and each lookup of a cached column. What that costs was not measured here.

## Cuts during a split, star joins, range joins and join order

The work from 48d38fed to f8ac165d was attacked for half an hour by someone who had written none of it. Nothing was found.

**[Cuts during a split](splitting-groups.md#cuts-during-a-split).** These attacks failed. They are arguments.

- *A child that missed the seal vouches for its empty shards.* It is recovering, so it has no term to ask with. It is trusted only in a leader's term, which is later than the seal's.
- *A voter forgets that it elected the child's leader.* After a restart or a promise it gives no term. Only a process that has the parent open answers for an unopened child, and it stops before the gate can trust the replica.
- *A sealed parent is paused while its children take writes.* The metadata is read after the numbers and after `late`, with a quorum. So its numbers cannot pass for lost writes either.
- *A thread with an old term resets a new leader's limit.* That only moves the limit later, and its own term check fails.
- *The hold.* It now grows on any wide bracket, but no answer depends on its length. Not waiting for a new index changes which indices a cut lists, and none of its numbers.

A leader that vouches for every instant before its election fails `TimelineTest`, and 1,893 of 2,000 seeds of `CutSimulationTest`. On d167924e the fault check broke no promise with seed 974170137, without timing, under
`split+` `pause`, `old-disk`, `empty-disk` and `kill`, `seal+partition` and `seal+pause@metadata-leader`. No simulation has the assembler and a split together, and none has an accepted loss during a split.

**The fault tests that changed** are as strict as before.

- `SplitSimulationTest` keeps every check and planted bug. Its version from 48d38fed also passes against the new code, on all 400 seeds.
- `write-past-seal` was caught again. It now invents its acknowledgements, so it is a cruder bug than it was. It shows that the check writes during a seal, and no more.
- `NoCollapseTest` keeps its loads, seeds and limits. Its fresh nodes stop compiling after ten seconds, and real ones go on for longer, so the flood now also meets nodes that compile throughout. Both cases fail without the bound on the backlog.
- The changes to `SimNode`, `SimulatedScans`, `CutWorld` and the fault check only add to them.

**Answers.** About 3,100 random queries gave PostgreSQL's answers on three nodes, over tables of up to 300,000 rows, so that the thresholds were the real ones. They had stars of all kinds of join, semi and anti joins on hot keys,
range and OR joins, deep offsets and many groups, with NULLs, repeated keys, the least and greatest integers, negative zero and an empty table. Half were read at an old cut while rows were replaced and deleted, and twice a node was killed.
Some runs forced projections, keys as numbers, relays and spills. Eight more differed through the comparison's own fault: five by [the rule on time zones](../docs/reference/sql.md#time-zones), and three were asked while the two databases were being changed, and agreed afterwards.
An earlier run was thrown away, as PostgreSQL's column had the wrong type. Of 70 queries written by hand, one was refused for an infinite time, and in one a join's order avoided a division by zero that PostgreSQL met.

**Roles** were only read, and no way round a right was seen. A query that has once run to its end can become a view, whose upkeep is not under the role's `query_memory`. Preparing a statement does not count as a concurrent query.

## The known traps, and their tests

| trap | test |
| --- | --- |
| A leader that wakes passes a read check that needs no quorum | `ReplicationTest.aLeaderThatIsCutOff…`, `TermChecksTest`, the planted `NO_LEADERSHIP_CHECK` in `CutSimulationTest` |
| A leader's match index survives a follower's rollback | `DoubtfulDiskTest.aFollowerReturnsEmptyAndThenOld…`, `DoubtSimulationTest` |
| A commit needs its side table, tombstones and floor | `ShardPropertyTest`. Of its 12 seeds, 11 fail if the floor is not read back, and all if the rewind is off by one |
| A resent write is applied twice | `ResendSimulationTest`, `MetadataMachineTest` |
| A write is revealed before that is recorded, or numbered before it is applied | `CutSimulationTest`, `ResendSimulationTest` |
| A mapping change is not in the shard's log | `GroupCopyTest.aWriteIsParsedBy…` (new) |
| A recreated index or an accepted loss reuses numbers; a missing shard reads as -1 | `ReusedNumbersTest`, `DataServiceTest` (both new) |
| Cuts over different indices are merged | `CutServiceTest.aLostShardAges…`, `CutSimulationTest` |
| The parser misreads `$1` or `a * 1.5::integer` | the golden files `workload.txt` and `syntax.txt` |
| Lucene exhausts the memory maps | `ShardLifeTest.aShardThatIsFlushedOften…` (new): at most 10 maps after 60 flushes, and 60 without merges |

## Tests that starved each other

The tests on real Ratis were meant to run four at a time, but JUnit's `parallelism` is not a cap, and some 35 ran at once. On a
machine at a load of 140 or more, 23 of 37 then failed, with elections stalled in `Thread.start`: Ratis starts threads for every
round. The pool is now capped at four. No assertion, timeout, workload or seed changed, and the change was checked by someone
who did not make it. The tests have lost that accidental contention, and the weakness remains: a node with dozens of
groups and no CPU to spare elects slowly.
