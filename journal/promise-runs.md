# The checks of every promise

The ids are those of [the list](../repro/promises.md). It had 69 promises at f5f98ea, and a second reading of the same documents added Q14 to Q16, M6, O19 to O21 and S8.
The known issues that are named here are those of ba9da66c. The scripts are in `repro/`.

## The checks after 7f302f4d

A model that had written none of the product read each mechanism that nobody had tried, and staged its guesses. It wrote the fix of 660 itself, and nobody has checked that.
Nodes and clients had four cores of a machine whose load was 55 to 160, often two runs at a time. **No record showed a lost write or a torn cut, and no join gave a wrong row. Promises 6 and 9 broke in the last check.**

### The last check

Each ran once, with a trained cache, and with no other of these runs beside it.

| run | commit | faults | writes; answers | result |
| --- | --- | --- | --- | --- |
| `promise_check.py`, seed 9501, 4 nodes, load 0.6, `races,features,kept` | 97efced6 | a kill, a partition, a pause, an empty and a hung disk, all power lost with an old disk, only stale voices, a lost shard | 113,291; 21,149 | 48 promises held. **P6 broke twice and Q9 56 times:** refusals, by the killed node, within 15 s after the cluster was well again. They look like bugs 44 and 59, and were not traced |
| the same, seed 9502, 3 nodes | ba190a82 | stalled clients, and three floods | 65,255; 10,245 | **P9 broke:** the p99 to an answer or a refusal was 8.6 s in the mixed flood. It was 3.3 s for queries and 3.6 for writes. Not traced |
| `bin/cutline check --no-timing`, seed 9503 | ba190a82 | a kill, a partition, an old disk, all killed with a disk lost | 292,537; 5,094 | held |

The floods' "capacity" is measured on colder nodes than they then meet: up to 3.5 times as much was served. So their test of the rate is weak.

### On the last product code

Each ran once at 480e5da1, with a trained cache. The scripts are the independent ones, but a model that had led the work ran them.

| run | result |
| --- | --- |
| `promise_check.py --own-clocks`, seed 9601, four nodes on eight cores: suspended nodes, stopping, jumping and wild clocks, a kill and a partition | All 34 promises that it exercised held, over 105,055 writes and 13,804 answers. A first start lacked `--own-clocks`, and ended at its first fault |
| `bench --profile explosion`, six nodes on seven cores, beside 5,000 writes a second | 8 of 8 answers right. The cores were full, and each took 38 to 59 s |
| `mixed_bulks_collapse_writes.py` and the three scripts on relays, on eight cores | `ok`. The first had failed on busy cores at an earlier commit, and nothing was changed for it |
| `flood_stalls_on_flushes.py`, on the same | **`BUG`:** 148 bulks a second of a capacity of 287, and a p99 of 6.5 s. It had also failed before 09c368c4, and since on busy cores. It stays among the fixed cases, so CI fails on a commit whose day selects it, until it is mended |

### What was tried before

| mechanism | attempt | result |
| --- | --- | --- |
| cut keys | `cut_key_check.py`, seed 9421: eight kinds of fault | One window never gave two cuts. [660](bugs/660-a-key-goes-back.md): a key went back after a pause. Fixed |
| `WindowJoin` | `join_check.py --windows --postgres`, seeds 9411, 9412, 9473 and 9475, beside kills, pauses and bursts | About 6,900 answers agreed with PostgreSQL 15. The planner seldom lets a small window reach it: a profiler counted 69 of its scans at 9473, and 3,932 at 9475, with 150 stores and turned knobs. **At 9411 two queries timed out** on sound nodes, with turned knobs. Not traced |
| following classes | seeds 9471, 9474 and 9476. The last two had bursts, and a private build that took 20,000 rows as a large index | 3,296 answers right |
| joins at a named cut | seeds 9491 and 9492; 260 joins over 14 kinds of key and column, against the live cut, before and after merges and a restart | 1,176 answers at named cuts right, and all 260, of which 152 went by numbers. **At 9492 one query timed out,** with turned knobs and seven nodes on the cores. Not traced |
| the spool of 510 | `spool_check.py`, seeds 9431 and 9432: results of up to 128 MB on heaps of 400 MB, slow and vanishing readers, a kill | 409 answers right, and no file was left. A full disk was not tried |
| guests | `join_check.py`, seed 9451, five nodes. Each victim had guests: killed, paused, cut off, wiped, given an old disk | 2,500 answers right |
| zones | `zone_check.py`, seed 9441: a zone cut off, without power, and wiped | Nothing moved, and no bulk waited over 1.8 s |
| teams' shares | one node, with 4 clients against 64 of another team | 70 queries against 73, and the small team had no refusal. Roles' unequal shares were not tried |
| | 200 heavy queries at once, of a shape that another team had just run with a small constant | **All were let in, and took up to 28 s,** where promise 9 has them refused. By reading, a shape's cost is the same for all teams and constants, so this is akin to K48. The light team's p99 was 20 ms |
| | `steady_p99.py analysts`, at 8990a2b2 | No panel failed, but **p99 rose 10.2 times** (490) |
| floods | `promise_check.py`, seed 9401, at 7f302f4d, untrained | **P9 broke** in all three, with a p99 of 4.6, 5.9 and 6.8 s. Every request was answered |
| case by Unicode | 2,554 queries against PostgreSQL 17's `C.UTF-8`: every code point's case, classes below U+320C8, random patterns | None differed, but for 197 that got 0A000, such as those with `\y` |
| 521 | 1,805 compositions of vectors, against PostgreSQL 15 | The text of an array from 0 lacked its bounds, and `\|\|` of two `regtype[]` gave 42883. After 388db8bb each agrees or gets 0A000 |
| 525, 271 | `reshape_check.py`, seed 9461; `slow_metadata_leader_is_never_found.py` | No 42P01 in 603 transactions; `ok` |
| an upgrade from 09c368c4 | `join_check.py`, seed 9477, to ba3b82e1 | 1,500 answers right |

Read, and not staged: 441, 421 and 621. Not tried: the longer gates and the probes among small nodes, 412, and all that landed after ba190a82.

### The changed tests, and the arguments

| change | verdict |
| --- | --- |
| Plain waits got a minute in place of 10 s | **Weaker:** timers of 60 s could then end a wait that a cancellation should. It is now 40 s |
| The other changes to tests up to ba190a82 | As strict, and no seed was cut |
| `OwnReplicaTest`, whose draft's bound of 0.9 became 0.99 and 0.6 | It is deterministic. Without 1805de1b's fix the first case fails, at 0.65. The second passes either way, at 0.73 and 0.77, so it shows nothing of that fix |
| No choice of vouchers ends 440 | Sound. But to wait for a new cut whenever some node does not vouch would end it within the fault model, so it is a price, and stays a known issue |
| A gate among small nodes may stay closed for 1.2 s | Promise 8 said 400 ms, and now says this. 09c368c4 gave no figure |

## The checks after e3577a30

A model that had written none of the new mechanisms read each, and staged its guesses. It wrote the fixes of 520 to 523 itself, and nobody has checked those. Nodes and clients had about four cores of a crowded machine, and no trained cache.
**No record showed a lost write, a wrong row or a torn cut. Promises 4 and 6 broke on cold nodes, in the last run too.**

| find | how | state |
| --- | --- | --- |
| [520](bugs/520-one-key-two-cuts.md): a cut key read two cuts, or an old one | four guesses, and all showed | fixed |
| [521](bugs/521-vectors-count-from-one.md): `indkey` counted from 1 | known | fixed but for one form |
| [522](bugs/522-reproductions-that-could-not-start.md): seven reproductions could not start | running them | fixed |
| [523](bugs/523-the-check-of-snapshots-was-stuck.md): the check's client for snapshots was stuck | seed 7201 | fixed |
| 524: `count(DISTINCT)` of a `smallint` with NULLs and negatives raised 22003 | `same_as_released.py groups` | fixed in 81b6cd29, before any release |
| 525: in a transaction, the alias of a reshaped index gave 42P01 and not 40001 | `reshape_check.py`, 4 times in 1,200 reads | open, and not traced |

### The records

| run | commit | faults | writes; answers | result |
| --- | --- | --- | --- | --- |
| `bin/cutline check`, seed 7201, eight kinds of client | a279020b | 8 | 467,589; 12,258 | 1 to 6 held. It said `BROKEN` for 523 |
| the same, seed 7202, and `reshapes` | 3aff8629 | 9, of them 7 at a seal | 843,243; 20,869 | 1 to 3, 5, 7 and 8 held, through 70 switches and 20 snapshots. **4 broke, and 6 did 34 times** |
| `promise_check.py`, seed 7302, 8 nodes, delegates forced | 8ad89dad | 4 | 28,988; 3,838 | **P6 broke:** cuts of 8.0 s as the assembler was cut off |
| `join_check.py`, seed 7101, knobs turned | the layout before 59cf8734 | 3 | 72,968; 309 | right. **One query timed out** on a sound node, among nine JVMs on four cores |
| the same, 7102 and 7103 | 59cf8734, ba118464 | 5 | 368,762; 4,474 | right |
| the same, 7104, from 09c368c4 | ba118464 | an upgrade node by node, not finished, and a kill | 73,226; 2,000 judged | right |
| `reshape_check.py`, seeds 1 and 2 | two builds before 89838543 | delays, pauses, partitions and kills, over 46 switches | 64,129; about 6,700 | right, but for 525 |
| `same_as_released.py groups`, knobs turned | ba118464 | none | 1,267 answers | one differed, in the sign of a zero `max`, which either build may give. The script now drops that sign, and was not run again |

**Seed 7202.** The six refusals that its report lists came 16 to 29 s into the load, before any fault. Healthy, cuts had a median age of 1.3 s and a p99 of 6.1, where seed 7201 had 0.4 and 1.3. The first fault then aged one to 7.6 s, and no later one beyond 4.5.
That run had one more client, and CI on every other core. So both commits were then run side by side, cold and untrained, on four cores each, with a pause and a kill and seeds 7202 and 7203. No run lost a write or gave a wrong row, and **all six broke promise 4.**

| commit | clients | p99 of the joins' `age_ms` while healthy | violations of promise 6 |
| --- | --- | --- | --- |
| a279020b | seven | 2,309; 1,958 | 0; 1 |
| aa946fe7 | seven | 1,193; 1,705 | 0; 0 |
| aa946fe7 | those, `snapshots` and `reshapes` | 4,099; 4,208 | 9; 10 |

The newer code starts no slower. Endless snapshots, restores and reshapes are more than three cold nodes on four cores can bear beside the queries, and they do not give way as they should. The two clients were not run apart.

**Seed 7302.** The machine's load was about 200. At about 50, the same first partition aged cuts to 4.5 s with delegates and to 3.3 s without, in one run each.

**Reproductions.** Of the 68 fixed cases in tenths 9 and 0, 64 said `ok`. `mixed_bulks_collapse_writes.py` served 68% of capacity, and `flood_stalls_on_flushes.py` nothing, both on two cores that had other work. Neither was traced or run again.
`slow_relay_is_never_avoided_by_writes.py` and `dead_relay_in_far_zone_is_never_replaced.py` could not be staged there. Of 75 cases that a search for only replicas and kills turned up, 28 were run, and all said `ok`.

Read, with no find: the changes to bulks, merges, the layout, the census, few groups and bundles.
Not tried: guests, zones and regrouping, shares, floods, case by Unicode, 271 and 412, and a real loss of power or an override during a reshape.

## The checks after 5e5e9305

A model that had written none of the product read the fixes that nobody had tried, and then each new mechanism as it landed. All ran on four cores, often beside a build or another run.
**No record showed a lost write, a wrong row or a torn cut.** Two of three finds came from reading, and one from the new `join_check.py`.

### What was found

| bug | commit | the guess | what happened | script |
| --- | --- | --- | --- | --- |
| [440](bugs/440-neighbours-stop-together.md) | 5e5e9305 | the judge excused `age_ms` whenever *some* clocks stopped, and a node asks only its quickest peer | Two suspended nodes hid 7.9 s of age. The first fix held among five nodes, and not among four | `neighbours_stop_together` |
| 441 | 5e5e9305 | 369's fix spares a deleted snapshot's own folder, and not what it borrows | One hidden name destroyed it within its day | `stale_name_frees_what_a_deleted_snapshot_borrows` |
| 442 | 56e3d604 | none: seed 4 of `join_check.py` | The scan for an `EXISTS` threw on a slab without blocks. At seed 6 two queries failed for it, beside a kill. The method has since been deleted, with no test of its own | |

### What held

| fix or mechanism | attempt |
| --- | --- |
| 366 | 300 random grants and revocations over 12 tables and 11 patterns. Each of the 178 that succeeded had its effect |
| 370 | An only replica that had been given up, started or woken as its index was deleted, with the later replica wiped or down. Each adoption had its doubt. Neither node came in time to see the deletion under way |
| 441 | Each name of a repository, and each pair, hidden during cleanups. No single one harms the deleted snapshot now. **Its note of deletion and its end, hidden together, still free what it borrows** |
| 371 | One node's clocks at 2% of their speed |
| 372 | `silence_passes_for_a_full_stop.py` |
| 373 | `psql` with channel binding required, preferred and off |
| 184 | 14 requests at a cut that fd08bf64 had named, with a shared alias that was then gone |
| 246 | Eight kinds of difference from a stand-in for OpenSearch, in two runs. No writer ran |
| 257, 356 | Plain, nested, late and array dates of fd08bf64, through `finish-upgrade` beside a kill, two generations of backups, a snapshot and its backup. All nodes had one JDK |
| rows as bytes | `same_as_released.py rows`: 1,080 answers, in 13 types and four encodings |
| prepared programs | `same_as_released.py changes` and `growth`: 2,576 answers. Also three users, a revocation, `now()` and a scalar subquery |
| the rewrites of outer joins, pivots and first groups | `same_as_released.py totals`: 650 answers, with sums beyond 64 bits |
| the feed | Followers in `join_check.py`. Also a deletion by query, a restart, and documents of 15 MB on a heap of 512 MB |

### The records

All nodes but those of seeds 1 and 80003 had only the quick compiler. The seeds of `join_check.py` repeat nothing, since its grammar grew between the runs.

| seed | commit | nodes, and faults | writes; answers | result |
| --- | --- | --- | --- | --- |
| 80001 | 5e5e9305 | 6, with scans through relays: seven faults | 38,667; 4,991 | held |
| 80002 | 5e5e9305 | 18, so cuts and writes went through relays: five faults | 65,338; 7,195 | **P4, P6 and Q9 broke** in the first minute of load, with cuts of 30 s. That is the known issue of starved nodes. All else held, and under the last four faults cuts stayed below 3 s |
| 80003, `bin/cutline check` | 4a2c659f, and two fixes | 3: a kill and two stutters | 22,119; 3,999 | held. Times were not judged |
| 80010 | c99cbb43 | 4: a kill, a partition, two stopping guests, an empty, an old and a hung disk, a slow node, a pause, wild clocks, all power lost with a disk | 79,219; 12,005 | held, 50 promises |
| 80011, `rolling_upgrade.py` | 09c368c4 to 205e3dae | 4: 11 steps | 27,331; 3,792 | held |

| `join_check.py` | commit | what was new | answers judged | result |
| --- | --- | --- | ---: | --- |
| 1, 2 | 5e5e9305 | one contract for joins | 964 | right |
| 3 | 19ca53b9 | the layout across an origin's shards | 5,547 | right |
| 4 | 56e3d604 | programs, with join indices dropped at random | 198 | right. 442, and two queries took over 40 s under forced shortages, for a cause that was not found |
| 5 | 4a2c659f, and two fixes | the feed | none | **void**: a slip in the script ended the judging |
| 6, 7 | f3378542 | classes, in 1,079 joins | 8,908 | right. 442 again |
| 8 | 09c368c4 to f3378542 | an upgrade node by node | 4,000 | right |
| 9 | e1bca5e4 | running sums, and the rewrites | 2,000 | right |
| 10 | e1bca5e4 | nothing forced, on 300,000 by 40,000 rows | 250 | right |
| 11 | 205e3dae | four nodes, with the layout's thresholds turned down | 1,755 | right |

Not tried: 271, the wait for a silent witness (410) and the order of reads (412) beyond these records, zones and regrouping, guests, the teams' shares, floods, case by Unicode, and shards of the real size.

### The changed tests, and the proofs

| change | verdict |
| --- | --- |
| The judge skipped Q1 under any fault of several clocks | **Weaker than the fault model,** and it hid 440 |
| The probe of late fields mapped all with `ignore_malformed` | **Weaker:** no late field went the default way under faults. Two of three do again |
| A named cut may have no `age_ms`; `SessionPlansTest` | They follow the changelog. An age that is given is still judged |
| `SecurityTest`, `earlier_build_opens_a_later_folder.py` | As strict |
| `HungryTest` runs one case first | It asserts the same. But each case already waited until queries held no memory, so its 53200 is avoided and not explained. Alone, the row takes 26 s, so it is no race with the timeout |
| `RegexMemoryTest` takes "not valid" for every pattern | It still shows that none is compiled, but no longer which are valid |
| Tests changed for 410, 412, 370, zones and UTF-8 | As strict. Two showed a change for users that the changelog lacked |
| A node that reaches nobody and is then rolled back | The proof holds |
| A failed write cannot be ordered in cuts without clocks | It holds for a distant sender. For a near one it is a price, so it is a known issue |
| No node can notice a stop that its quickest peer shares | No proof. It went back from the fault model to the known issues |

## The checks after 09c368c4

A model that had written none of the product read each fix as it landed, guessed how it could fail, and staged the guess on real processes. All ran on six cores, often two at a time.
**No record showed a lost write, a wrong row or a torn cut. Of eight finds, six came from reading a diff, one from a record, and one from a control.**

### What was found

| bug | commit | the guess | what happened | script |
| --- | --- | --- | --- | --- |
| 366 | 61e17406 | the check of `REVOKE` skips names that end in `*` | A `REVOKE` on a pattern leaves the views, aliases and nested tables that it covers readable. A `GRANT` gives nothing | `revoked_pattern_still_reads_a_view` |
| 367 | 9809ecf7 | a witness forgets what the metadata has stored, and the same old disks hold the metadata | Green, with 13 acknowledged writes gone. Fixed in 63e8f060 | `witness_forgets_what_old_disks_lose voters` |
| 368 | 9809ecf7 | testimony is only in memory | Green with 20 writes gone, after a clean stop of the sender. Fixed in 63e8f060 | the same, `stopped` |
| 369 | 44247e59 | a deleted snapshot is kept only if its end is listed | One hidden name freed its files within its day. Its author reports it fixed in 29acf642, which was not staged again | none kept |
| 370 | 34a97f38 | `adopt` counts a replica that was never cleared as a voter | It had no doubts and lacked 7 writes, whose node was only down | `adopt_vouches_for_stale_replicas` |
| 371 | 31b6bdfb | none: seed 70021 | One node whose clocks stand still while it runs understates `age_ms`, by up to 4.4 s. 09c368c4 was not tried with the mended clocks | `standing_clock_hides_a_cuts_age` |
| 372 | 397da9d8 | 10 s of silence are taken for a full stop | A node that starts cut off from a cluster of fd08bf64 raises itself to level 8, and cannot go back. If another node runs 09c368c4, that follows it, and no write succeeds | none kept: it needs both earlier builds |
| 373 | 07296396 | none: the control of an attempt on N6 failed | N12's refusal of a zero byte also refuses SCRAM's list of mechanisms, so a secured SQL port takes no login. The attempt on N12 had used an open cluster | `secured_sql_port_refuses_every_login` |

367 took three stagings. With a cut that held the writes, the cuts' ledger noticed the loss. With five nodes, all five voted on the metadata, so two old disks did not take it back.

### What held

| fix | attempt |
| --- | --- |
| gates; tickets, 252, 122 | The records below. 09c368c4 let 10 of 515 abandoned writes win under the same clients, and later builds none |
| witnesses, 128 | The sole voter of two nodes rolled back. A paused witness turns the index red when it wakes, **but `GET` and `_count` answer without the lost writes until then** |
| `adopt` | Four rounds of a deletion under versioned writes and an adoption under the old name, with a node down or killed. Only the first round's check was sharp: in the others nearly every id had a write of unknown outcome |
| N1, N14, N8 | About 20 grants and revocations; 30 statements and settings over HTTP |
| N2 | Each of 32 files and folders, and pairs of them, hidden during a cleanup. No listed snapshot was harmed |
| N3 | 18 kinds of misfit, each fresh, updated, restarted, restored from a snapshot and a backup, and adopted; a join index that was built beforehand |
| N4 | 24 searches of an imported index with 16 kinds of field. The mark outlasts a new `_meta`, a snapshot, a backup and `adopt` |
| N5 | 98 files removed, flipped or cut short. Exit code 0 came only with the exact documents. The log had every write, which makes this mild |
| N7 | A node delayed, cut off from the assembler, or paused, nine times. Plain success always meant that it showed the write |
| N10, N11, N13, 130 | Bulks of 400,000 actions on few ids while nodes died or paused; 18 spellings of dates; 12 mixtures of kinds; edited copies. `/Date(1706263200000)/`, `2024-W04-5` and the strings `"1.5"`, `"2"`, `"n/a"` load as text, unasked |
| N12; a prepared statement's zone | Ten ways to send a zero byte, and a backup of such ids; ten forms of literal |
| 275; K23 | 35 ids of a cut-off assembler's cuts; 17 endpoints of a node without its lease |
| `hidden`; N6 | Four patterns by five kinds of request; three users who may not read everything |
| 232, `age_ms` | Only by the judges of the records |
| 400 | Three reloads by alias under joins |

No attempt was made on 184, 246, 257, 271, the console (N9, N15, N16), folders of formats 4 to 7, or relays on real processes.

### The records

All have three nodes but 70030, which has four. `--own-clocks` and `--beside races` are new.

| seed | commit | faults | writes; answers | result |
| --- | --- | --- | --- | --- |
| 70001 | 09c368c4, modules moved | a kill, wall clocks | 11,223; 1,738 | held |
| 70002, `wide_check.py` | the same | rolling restarts and wipes | 65,487; 1,295 | held |
| 70003 | 09c368c4 | clocks that stop, jump and race | 24,107; 3,549 | **W28**, as expected. A jump of one node's clock made others report ages of 27 s. Promise 6 names no jumps, so that fault no longer counts for it |
| 70010 | 351b2fc2 | the same; slow, cut off and stuttering nodes | 45,741; 7,524 | held |
| 70011 | 34a97f38 | both overrides, one and two replicas in a storm, all power lost with an old or lagging disk | 23,655; 3,337 | held, and no index turned red without cause |
| 70020 | 397da9d8 | 13 faults of clocks | 103,466; 10,419 | **Q1 and Q2**, only beside a clock that stood still. The tool was at fault for Q2: see below |
| 70021 | 31b6bdfb | standing clocks, and seven faults of links and pauses | 117,977; 12,247 | **Q1**: bug 371 |
| 70030, `rolling_upgrade.py` | 09c368c4 to 397da9d8 | 11 steps | 22,921; 3,229 | held |
| 70040 | 07296396 | a kill, a partition, stopping and wild clocks, an old disk, all power lost with a disk | 45,037; 6,775 | held. It dealt no standing clock |
| 70041, `wide_check.py` | 07296396 | one blow, a struck recovery, a storm | 46,011; 1,337 | held |
| 70042, `bin/cutline check` | 07296396 | a kill, stutters | not judged | **void**: a time limit of 150 s ended it before its verdict |

### Two faults of the tools

- `lib/clocks.py` first made the boot clock from two readings, so a standing clock went back by their jitter. That fooled `latest`, in 09c368c4 too. No kernel does so, and with one reading `latest` held.
- `lib/links.py` read only 8 KB of a node's command line. In a checkout with a long path it found no name, relayed nothing, and so **staged no fault, in silence.** It showed when a deletion beside a cut-off node took 1 s and not 10.

### The proofs that no fix exists

| claim | verdict |
| --- | --- |
| A request that a proxy holds back; an override beside a majority; two lost disks; every witness gone back; a salvage without its note | They hold |
| A node that reaches nobody serves on its lease | It holds only because promise 8 has it serve for 60 s |
| A loss is silent if its only witness dies at once | A price, and no proof: the witness could sync before the acknowledgement |
| A failed write cannot be ordered against other documents without clocks | A price: the leader could keep its place, ask the sender, and give up by its own timer. That is a round trip for each write |
| `age_ms` cannot be right if every clock stops | Only for a query that waits for no new cut |

## The checks after fd08bf64

Models that had written none of the code made these records. The first six are of 80bd00fc, on up to eight cores of their own. The last is of 2c632a56, on six cores that it shared with the test suite.

| run | writes, answers, faults | result |
| --- | --- | --- |
| three nodes: floods, both overrides, a woken predecessor, full and stale disks | 106,036, 18,272, 9 | **P9**: in a mixed flood, 57 of 12,701 requests had no answer, and p99 was 18.4 s. An index waited for `accept-data-loss`, as O3 allows |
| a rolling upgrade from fd08bf64 | 25,513, 3,613, 11 steps | held |
| moves, old disks, recreated indices, kills in exports, held and named cuts | 1.08 million, 1,452, 22 | held |
| real losses, then `accept-data-loss` | 52,958, 1,201, 6 | held |
| `wide_check.py` on four nodes | 113,989, 1,886, 5 | held |
| `copies_under_faults.py` | 28,600, 27 snapshots, 5 | held |
| `promise_check.py --seed 18031 --nodes 3 --seconds 8 --load .5 --duration 420 --beside features,schema --faults kill@leader,pause@assembler,partition@leader,power,kill@assembler,pause@leader,partition@assembler,power-all` | 114,908, 14,842, 20 | **P6**: [bug 275](bugs/275-cut-id-unknown-beside-a-partition.md) |

Not covered: clock faults, more than five nodes, B2, B7, B9, B10, the T rows, U4, U5, and many later rows of W, Q, N, V, M, O and S.

**The cases of `repro/cases.txt`** that are marked `fixed` ran on cores that were several times overloaded.

- At 80bd00fc, 362 of 367 said `ok`. One found [bug 258](bugs/258-idle-sessions-keep-rows.md). Four missed a time or a rate: `rolling_upgrade.py`, `slow_relay_is_never_avoided_by_writes.py`, `flood_stalls_on_flushes.py` and `flood_of_queries_on_fresh_nodes.py`. The last three have not passed since.
- At 2c632a56, the 18 newest and 262 others said `ok`, `rolling_upgrade.py` among them. `export_waits_for_a_narrow_link.py` timed out, for no known cause. One could not be staged, and about a hundred were not reached.

Beside that second run, three cases of `FaultCheckTest` failed. Two broke promise 6, one of them with an `age_ms` of 30,439 where `max_staleness` was 30 s, and the third ran out of time.
`ConsoleTest` failed there too, since it expected one of two examples that the console may offer. It now expects the right answer to whichever is offered.

## The check of 43bb442f

**No run found a lost write, a wrong answer or a torn cut. Three broke a promise about time, and none of those is mended.** The build was trained. Each run had cores of its own, its clients included, while the test suite ran on the other half of the machine. No seed was run twice on it.
All had `-Dcutline.cores=2`, or 1 among 18, and all but 12104 and 43 had `-XX:TieredStopAtLevel=1`. All but 43 had `--beside features,kept`, whose new clients name cuts and read through views. Faults lasted 8 s, or 10 in 12104 and 12105.
*Forced* is `cutline.projections` and `cutline.key_numbers` both `on`. *Churned* is `random` and `on`, with `cutline.task_rows=10`.

| seed | nodes, cores | arguments of `promise_check.py` | writes, answers | result |
| --- | --- | --- | --- | --- |
| 12103 | 3, 5 | churned; `--faults kill@leader,stutter:1200@leader,partition@assembler,power-all,old-disk,corrupt,sigterm@assembler,stale-wiped-down,pause-all,power-all-old,full-disk,crash-loop@assembler --load .12`, and `tools` | 39,043, 4,768 | ok. The judge caught all 28 ways of doctoring this record |
| 12104 | 3, 7 | `--faults heavy-query,stalled-clients,query-flood,write-flood,mixed-flood,single-flood,power-all --load .1` | 64,153, 8,947 | ok, but barely: the floods of bulks were served at 71 and 72% of capacity, of the 70 required. That of single writes overloaded nothing |
| 43 | 3, 6 | as at f5f98ea | 11,779, 1,685 | **P6**: 52 of 452 joins were refused, or had no answer in 10 s |
| 12105 | 5, 7 | `key_numbers=off`, `tree_above=1`, `fan_out=2`; `--faults stutter:800@leader,stutter:1100@assembler,stutter:1500@leader,flap:1100@leader,deaf@leader,mute@assembler,link:2@assembler,loss:20@leader,hung-disk@leader,empty-disk@assembler,pause-all,power-all-lagging,woken,storm --load .1`, and `schema` | 62,232, 8,399 | ok. The oldest cut beside a fault of one node was 2.3 s |
| 12106 | 5, 6 | churned; `--faults kill@assembler,replicas,power-all-old,sigterm@leader,partition@leader --load .08` | 25,150, 2,975 | **P6, Q9, O2**: after the SIGTERM, a cut of 7.7 s and 20 refused queries |
| 12118 | 18, 16 | forced; `--heap 768m --faults kill@assembler,pause@leader,partition@assembler,old-disk@leader,power-all --load .03` | 52,871, 6,493 | ok. The oldest was 3.1 s |
| 12119 | 18, 16 | `--heap 768m --faults stutter:1100@assembler,deaf@leader,loss:20@assembler,link:3@assembler,empty-disk@assembler,hung-disk@leader,drain@leader,pause-all,write-flood,power-all-lagging --load .03`, and `schema` | 136,134, 16,252 | **P9**: 16.7 s to an answer at p99 in the flood, and 3 of 26,327 bulks had none. It served 244 a second, of 250. P6 held narrowly, with a cut of 4.8 s beside the broken links |

- **Seed 43 is [bug 44](bugs/44-cold-nodes.md).** 10d010e9 failed too, in one run on the same cores: 40 of 551 joins. Both surviving nodes of 43bb442f logged `warmed up on 0 recent queries`. After a restart of all, the replay's 3 s ran out before its first answer, probably in the wait for a cut.
  Starting that clock at the first answer is the next thing to try. It would keep the ports of a cluster without cuts shut for longer.
- **Seed 12106 has no known cause.** It began some 15 s after the signal, while the restarted node warmed up and replicas moved. One sound node paused four times for 0.4 s to collect garbage. So did a node of another cluster, on other cores, once in the same seconds, so the machine may have stalled.
- **In seed 12119 the flooding client was late itself:** it offered 878 bulks a second of 1,000, and its own timeout is 10 s. How much of the wait was the nodes' was not measured.

| other runs | result |
| --- | --- |
| `rolling_upgrade.py --seed 4`, from 10d010e9, on four cores of its own. [It had missed P4](wire-levels.md) on three shared ones | ok: cuts were 0.4 s old at p99. 27,150 writes, 3,859 answers |
| `copies_under_faults.py 12201 3 kill,power-all,wipe,partition,old-disk,pause,power-all`, forced | ok. 40,960 writes, 35 restores, 33 named cuts |
| `--stories all`, seed 12110 | Seven held. `ten_minutes` was stopped unjudged, for lack of time |
| `new_addresses_never_elect.py`, `sole_seed_old_disk_loses_writes.py`, `refused_twin_steals_address.py` | ok |
| 390 random queries against SQLite, on long keys with equal hashes and letters outside ASCII. 140 were at named cuts, which read keywords by their hashes. Half had the join index, and half relays and no index | all equal |
| Searches of a just acknowledged index by a pattern, while the metadata's leader was cut off, killed, paused or deaf | 1,026 right, 38 refused with 503, none wrong |
| Four damaged segments of two joined indices with a saved join index, each followed by `accept-data-loss` and new writes | 180 joins equalled the documents that were left |
| 588 ranges and histograms of days around twelve changes of clocks, against Python's rules | Four differed, all for 30 December 2011 in Samoa, which never was. It is read as the next day |

The last, a trial of the new clients on one node (seed 12100) and 78 more random queries ran on an earlier build of the same day, and the latter two found nothing. `bin/cutline check` was not run in this check. [Its seed 230 still fails](first-joins.md#the-fault-check).

**Reading the changes since 10d010e9 found one loss, of files that were not a node's.** Each start deleted `rehearsal` in the data folder, a name that the check for somebody else's files did not list. A rehearsal now lies under `trash/`, and `WarmUpTest.aUsersOwnFolder…` failed before. No release had it.
**O18 no longer holds as it is worded:** a restarted node with large shards keeps its ports shut for up to two minutes more, if a seed takes clients.

**Replaced tests.** Each was read beside its predecessor, and judges at least as much. With the check of a late force taken out of the product, the rewritten `late_accept_data_loss_drops_writes.py` failed, as the index stayed red, and with it in it passed.
Two loads are lighter: the benchmark looks up fewer doubtful writes beside its faults, and one client makes snapshots in place of three. The judge reported only the ids up to W17, Q24 and O21, and now reads them from the list.

## The check of snapshots, named cuts and saved views

No fault run found a lost write, a wrong answer or a torn cut. One wrong search was found by hand, and is mended. All nodes were untrained, with `-XX:TieredStopAtLevel=1` and `-Dcutline.cores=2`.
A run had five cores, its clients included, on a busy machine. *Forced* is `cutline.projections` and `cutline.key_numbers` both `on`. Eighteen nodes, floods and S3 were not tried.

| seed | on | arguments of `promise_check.py`, with `--seconds 8` | result |
| --- | --- | --- | --- |
| 11101 | ec4601f3 | forced; `--faults kill@leader,power-all,old-disk,partition@assembler,empty-disk,pause@leader,power-all-lagging --load .08 --beside features,tools` | ok. 17,562 writes, 2,025 answers |
| 11103 | 96ef2eac | forced; `--faults kill@assembler,power-all,partition@leader,empty-disk,flap@leader,power-all-old --load .08 --beside features,tools` | ok. 14,822 writes, 1,757 answers |
| 11105 | ec4601f3 | both at random; `--nodes 5 --heap 768m --faults kill@assembler,power-all,deaf@leader,old-disk,pause@assembler,link@leader,stale-wiped-down,flap@leader,snapshot --load .05 --beside features,schema`. Builds and other clusters shared its cores | **P4, P6, Q9, O18**: refused queries, and a cut of 9.4 s. 68,460 writes, 7,345 answers |
| 11105 | f6ef2d3f | the same without `snapshot`. It was meant as a quiet control, but the acceptance tests shared its cores | **P4, P6, Q9**: beside the pause, writes stalled 17.8 s and a cut aged 29.7 s. 42,951 writes, 4,188 answers |
| 11105 | 0eba7bc7 | the same without `snapshot`, on six cores that were set aside for it | ok. 31,526 writes, 3,514 answers. The oldest cut beside a fault of one node was 3.0 s |

So the two failures are probably a lack of CPU: in the second, sound nodes logged pauses of 0.3 to 0.6 s and lost their leads. One passing run does not prove that, and no older build was run beside them.

- **`copies_under_faults.py 11201 3 kill,wipe,power-all,old-disk,partition,pause,wipe,power-all`**, forced, on ec4601f3: ok. It made 45,200 writes and deletes of 1,500 ids, 39 restores and 37 named cuts, and read those cuts 175 times through a saved view.
  It asks any node, and does not choose the replica.
- **406 random joins equalled SQLite's,** forced, on one node with 60,000 orders, writes between the rounds and one restart. 56 were at named cuts.
- **The wrong search (N7).** A field was mapped after a cut was named, and `always_dynamic` was then stated, truly. A search of the cut by that field gave no hits, where it had been refused. A named cut now keeps the rules for unmapped fields that its indices had.
- Each of a snapshot's 15 files was damaged in turn, and each restore was refused. No view, alias or named cut showed a user the rows or a view of an unreadable index.
- **One test had been lost with the incremental views.** `RepeatedQueriesTest` also compared the random joins with PostgreSQL across writes. It is back, with the join index forced.

## The check of the join index and format 6

No run found a lost write, a wrong answer or a torn cut. All nodes were untrained, with `-XX:TieredStopAtLevel=1` and `-Dcutline.cores=2`, or 1 among 18. A run had three cores, its clients included, unless its row says otherwise.
The machine was busy. *Forced* is `cutline.projections` and `cutline.key_numbers` both `on`. *Later* is the code of a quarter of an hour after fb17be11. Each control ran once.

| seed | on | arguments of `promise_check.py` | result |
| --- | --- | --- | --- |
| 10101 | 2bbd902b | projections on; `--faults kill@leader,power-all,old-disk,power-all-lagging,empty-disk,stale-wiped-down --seconds 8 --load .1 --beside schema`, and two faults that it did not reach | **O3**: an index made 3 s after the old disk was copied stayed red, as in seed 501. 29,795 writes, 3,990 answers |
| 10102 | 2bbd902b | forced; `--faults kill@leader,sigterm-all,power@leader,power-all-old,corrupt,snapshot --seconds 8 --load .1 --beside features` | ok. 37,758 writes, 4,314 answers. The judge caught all 25 ways of doctoring this record |
| 10103 | later | projections off; `--earlier` ba9da66c `--faults upgrade:1,stale-wiped-down,old-disk,full-disk --seconds 8 --load .1` | ok. 10,270 writes, 1,305 answers |
| 10104 | fb17be11 | `--faults heavy-query,stalled-clients,query-flood,write-flood,mixed-flood,power-all --seconds 10 --load .1` | **P9**: a p99 of 4.1 s in the flood of queries, and 57 of 82 bulks a second in the mixed one. The plain one had 47 of 65 |
| 10104 | 886b2548 | only `query-flood,mixed-flood` | **P9**: just over 4.0 s. The mixed flood passed, with 34 of 31 |
| 10105 | fb17be11 | both at random, five cores; `--nodes 5 --heap 768m --faults kill@assembler,power-all,partition@leader,old-disk,pause@assembler,empty-disk,power-all-lagging,hung-disk@leader,woken --seconds 8 --load .06 --beside features` | ok. 46,414 writes, 4,999 answers. The oldest cut was 2.7 s |
| 10110 to 10112 | fb17be11 | all eight stories | ok |

Seed 10118 had six cores and `--nodes 18 --heap 512m --faults kill@assembler --seconds 8 --load .02`. That is more than they carry: each node's pulse alone sends two bulks and two joins a second, whatever `--load` says.
All four runs broke P4, P6 and O18, and had old cuts before the kill. **The new code is the worse, whether or not the index is forced, and the cause was not known.** [What was found later](starved-nodes.md).

| on | | p99 of `age_ms` while healthy | oldest cut | failed queries | well after |
| --- | --- | ---: | ---: | ---: | ---: |
| 886b2548 | forced | 14 s | 9.8 s beside the kill | 0 | 39 s |
| later | forced | 20 s | 30 s | 321 | 144 s |
| later | defaults | 20 s | 30 s | 274 | 144 s |
| fb17be11 | forced, `--beside features`, beside a story | 21 s | 30 s | about 1,000 | not in 180 s, so its partition and power loss were not dealt |

| seed | on | arguments of `bin/cutline check` | result |
| --- | --- | --- | --- |
| 10201 | 2bbd902b | forced; `--cache both --beside transactions,cursors,versions,schema,lines --write-rate 300 --join-rate 5 --warmup 20 --faults kill,empty-disk,old-disk,corrupt-file,pause,partition,kill-all-lose-disk,stale-wiped-down,lost-shard` | **P4**: 3.7 s. **P6**: 150 times, with refusals and a cut of 5.8 s. The cores were saturated. 213,021 writes, 2,698 joins |
| 10201 | 886b2548 | forced; only `kill`, and no `lines` | **P6**: twice. The slowest join took 3.3 s |
| 10201 | fb17be11 | the same | **P6**: 12 times. 6.9 s |
| 10201 | later | the same, with nothing forced | no violation. 0.6 s |
| 644653457 | later | `--faults kill,kill-all,empty-disk,kill-all-lose-disk`, on four cores of its own. It had broken P4 and P6 on busy ones | no violation. Writes stalled 0.8 s |

- **W18** was checked once by hand, with 3,682 oddly spelled documents. Their bytes and rows were the same before and after a flush and a restart.
- **A power cut soon after a save loses the saved join index,** since its small files are not synced. Seed 10102 had 21 such. Each was noticed, and cost only time.
- **A wrong guess:** peers called a restarted node dead for 20 s. `bin/cutline check` opens its relay only once the node serves, so connections really were refused.

## The check of a13ffeaa and 5c35375c

Every node was its own process, under load. `promise_check.py` really loses packets and unsynced writes. **No run found a lost write, a wrong answer or a torn cut.**
Each cluster shared its cores with its clients, on a busy machine, so results that are only about time may be the machine's. A promise with a bug in the README's
[known issues](../docs/known-issues.md) is broken, whatever these runs showed.

| id | result |
| --- | --- |
| **P4** | **Missed** on five nodes, on 18, and in seed 9201. Held on three nodes in seed 9102, with a p99 of 1.1 s |
| **P6**, **Q9**, **O20** | **Broken** on 18 nodes with eight saturated cores, by old cuts and refused queries. They held on three and five nodes |
| O3 | Held, but that seed 9101 needed an operator |
| B1, B3, B4, P1 to P3, P5, W1 to W11, Q1 to Q8, Q11, Q13, M1 to M3 | Held |
| P7, P8, W15, Q12, Q17 (cursors), M4, O1, O6, O11 to O13, O27 (`import`) | Held, in one or a few faults each |
| O22, O23, O25 | Held in staged restarts, moves, overrides and upgrades of one to five nodes, with few documents. On two nodes a clean stop was not noted, which is mended |
| The rest | Not checked in these runs |

All had `-XX:TieredStopAtLevel=1`, `-Dcutline.cores=2` and four cores, unless the row says otherwise. Seeds 9101 to 9105 also had `-Dcutline.view_eager=true`.

| seed | on | arguments of `promise_check.py` | result |
| --- | --- | --- | --- |
| 9101 | a13ffeaa | `--faults metadata-loss --seconds 10 --load .12 --beside schema`, and ten faults that it did not reach | A client deleted an index before the given-up nodes were back, so they [waited for `rejoin`](../docs/operating/failures.md#two-histories), which the fault did not run. It was stopped unjudged. On 5c35375c the fault runs that command, and said ok by itself |
| 9102 | a13ffeaa | `--faults full-disks,old-disk,power-all-lagging,clocks,pause-all,hung-disk@leader,thin,sigterm-all,births,forgotten,replicas --seconds 10 --load .12 --beside schema` | ok, with 46,627 acknowledged writes and 6,446 answers |
| 9105 | a13ffeaa | `--nodes 5 --heap 768m --faults kill@assembler,power-all,partition@assembler,woken,struck-drain --seconds 8 --load .06 --beside schema` | **P4**: 1.8 s. 37,838 writes and 4,967 answers. ba9da66c was dealt only the first fault, and had 1.0 s |
| 9118 | 5c35375c | `--nodes 18 --heap 512m --faults kill@assembler,partition@assembler,power-all --seconds 8 --load .03`, untrained, with `cutline.cores=1`, on eight cores and later twelve | **P4**: 5.2 s. **Q9**: 17 queries refused while healthy. **P6**: beside the kill, a cut of 15.8 s and 13 failed queries. Beside the partition the oldest was 2.6 s. 58,862 writes and 7,262 answers |

`bin/cutline check` had `--cache both --beside transactions,cursors,versions,schema,tools --write-rate 300 --join-rate 5`.

| seed | on | arguments | result |
| --- | --- | --- | --- |
| 9201 | a13ffeaa | `-Dcutline.key_numbers=on --faults kill,pause,partition,empty-disk,old-disk,lost-shard,kill-all-lose-disk,stale-wiped-down` | **P4**: 4.0 s, on cold nodes after the last fault. 158,221 writes, and 2,198 joins replayed |
| 9202 | 5c35375c | `--faults kill` | no violation |

## Where the documents weakened a promise

These are the statements of f5f98ea. The stronger one stays the promise.

| id | the weaker statement | where |
| --- | --- | --- |
| P6 | With 40% of one node's packets lost a cut has aged 5.5 s. Cold nodes that are short of CPU have refused queries. | R "Known limits", promises |
| P6 | A node without word from a majority of the voters for 10 s refuses queries. Nodes more than 200 ms apart may get no cuts while written to, though P6 says "slowed by any amount". | R "Known limits" |
| P6 | The check excuses the clients of a node at one end of a broken link, and has dealt no slow disk and no lack of CPU. A replica that cannot write "is reopened, but is not moved". | promises, operations |
| P6 | R leaves out "by any amount", "for however long", and the sentence on a lost shard. | R |
| P9 | A flood of writes has been served at 61% of the full rate. The check asks for 70%, and for an answer within 4 s. | R "Known limits", promises, performance |
| P9 | A node that has just started, or has had an outage, begins queries late for 10 s and more, and does not refuse them. 64 one-core machines collapse from a cold start, and so did one cold cluster that also lost a node. A flood of writes gets queries refused. | operations, performance, R |
| P9, P8, O15 | Parsing and Lucene's buffers are outside the pool, and a node with 1 GB has run out of memory. R's P8 leaves out "no query ends a node". | R "Known limits", operations |
| P8 | I says no other *shard's* group. Shards of one index share groups, so the promise holds between groups only. | R, documents |
| P4 | The first 10 s of joins after a load have a p99 over 2 s. | R "Known limits" |
| P5, P7 | A cluster whose only seed starts alone on an old disk acknowledges writes that are then lost. An index made on one or two nodes takes writes with the replicas it has. A damaged file counts as the one lost disk. | operations |
| P5 | After power loss on all, a group resumes only when **all** its replicas are back. | operations |
| P2 | R leaves out "no write that is later lost". The overrides void earlier cuts. An old disk under an index without replicas is noticed only if its leader is behind a published cut. | R, operations |
| P3 | `GET` and `_count` are outside a connection's order. Across connections only `min_cut` orders cuts. | documents |
| W10 | The wait ends after 5 s with no sign of whether it succeeded, and leaves out nodes that are 1.5 s late. | documents |
| M3 | Until a deletion is acknowledged, cut-off nodes may still take writes, which go with the index. | documents |
| M4 | "Limits" says at most 6 replicas, which cannot be changed. `documents.md` says 63, and that they can. | operations |
| Q10 | A timeout does not stop `translate` or some `LIKE` patterns within one value. Statements have further limits of size (54000, 54001). | sql |
| S4 | A node that is cut off goes by the users that it last heard of until a change is acknowledged, and a running query is not stopped. Keys cannot be revoked. | security |

## The results up to 017985a9

Every node was its own process, under load. `promise_check.py` really loses packets and unsynced writes. The machine was shared, so **results that are only about time may be the machine's**.
No run has found a lost write, a wrong answer or a torn cut.

"Held" means in the last runs that exercised the promise. **A promise with a bug in the README's [known issues](../docs/known-issues.md) is broken, whatever these runs showed.**
The last column names those bugs. The runs stage few of them, and test no fix that came after their commit.

| id | latest result | on | known issues |
| --- | --- | --- | --- |
| **O3** | **Broken** in seeds 801 and 22: an index stayed red | 017985a9 | 8a, 33, 49, and given-up metadata voters |
| **P9** | **Broken** in seed 802: a flood of writes was served at a fifth of capacity | 017985a9 | 43, 44, 59 |
| **P4** | **Missed** in seed 801, with a p99 of 2.0 s. Elsewhere it was at most 1.3 s | 017985a9 | 44, 46, 59, and busy cores |
| **M3** | **Broken** by `metadata_loss_undoes_later_deletion.py`, which seed 801 met by chance. Held elsewhere | 017985a9 | 8c, and given-up metadata voters |
| **P6** | Held. Beside a fault of one node the oldest cut was 3.6 s | 017985a9 | 42, 44, 46, 50, 59 |
| **P5**, **P7**, **W1**, **O14** | Held. P7 in one fault, and O14 in two staged requests | 017985a9 | those under "Acknowledged writes can be lost" |
| **P2**, **P3**, **M1** | Held | 017985a9 | the same, where a cut had shown the lost write, cut ids fall, or an index is set aside |
| **Q1** | Held | 017985a9 | 15b |
| **Q9** | Held. The range of SQL was not checked | 017985a9 | 14, 44 |
| **P8**, **O15** | Held, in two faults and one story | 017985a9 | 32, and one large document that stalls its group |
| **S4** | Held, in three staged requests | 017985a9 | 18, and users that an override brings back |
| **O20** | Held on 18 nodes with 32 cores, in five faults. On six saturated cores, c590a5eb missed the promises about time | 017985a9 | 49 |
| **M5** | Held | 4a2e973 | 15b |
| B1, B3, B4, P1, W2 to W11, Q2 to Q8, Q11, Q13, M2 | Held. W8 and Q5 also for the ten whole minutes | 017985a9 | |
| Q10, Q12, O1, O2, O4, O6, O10 to O13, O18 | Held, in one or a few faults each | 017985a9 | |
| B2, W13, Q14 to Q16, M6, O7, O8, O16, O17, O19, S1 to S3, S5 to S8 | Held, in a few staged requests each, which is thin. B2 had 200,000 keys | 017985a9 | |
| W12, M4, O9 | Held, in one or a few faults each | fda76153 | |
| O5 | Held | c590a5eb | |
| O21 | Not checked here | | |

### The check of 017985a9

On 3 and 5 nodes, eight runs dealt 39 faults beside 334,355 acknowledged writes, 44,291 `GET`s and 52,724 answers. All the staged stories ran too.
All had `--opts='-Dcutline.cores=2 -XX:TieredStopAtLevel=1'`, but seed 43 had the JVM's usual compilers. Each had six cores unless its row says otherwise, while another long run loaded the rest of the machine.
For about a minute, a small cluster shared the cores of seeds 16 and 22, and another those of seeds 806 and 807. No seed was run twice.

| seed | arguments | result |
| --- | --- | --- |
| 700 | as on fda76153 | ok. Beside `flaky-disk` the oldest cut was 2.1 s, where it had been 8.1 s |
| 801 | as seed 701 | **O3**: just after `metadata-loss`, the given-up nodes [acknowledged a deletion](bugs/given-up-metadata-voters.md). It was undone, and that index stayed red, which ended the run before `thin:1` and `power-all`. **P4**: 2.0 s, from two seconds on cold nodes and one just after the drain |
| 802 | as seed 702, with `--beside tools,schema` | **P9**: of 572 bulks a second 28 were served, and the capacity had been 143. The rest were refused, with a p99 of 2.0 s. No cause was found |
| 808, 809 | `--faults write-flood --seconds 13 --load .25 --beside tools,schema`, as controls. Seed 808 ran on fda76153, and is not in the counts | ok: 59 and 85 a second were served. They measured capacities of 31 and 59, and so offered under half as much. They show no regression, and do not explain seed 802 |
| 810 | `--nodes 5 --faults power-all,lost-shard --seconds 10 --load .15 --beside schema` | ok |
| 16 | as at f5f98ea | ok. The oldest cut was 2.7 s |
| 22 | as at f5f98ea | **O3**: an index that was made 5 s after the old disk was copied stayed red, as in seed 501. That ended the run before its last fault. Beside lost packets the oldest cut was 3.1 s |
| 43 | as at f5f98ea | ok, but barely: the slowest join took 9.8 s, of the 10 allowed. Bug 44 is not fixed |
| 803 to 806 | `--stories local,settings`; `secured,founding`; `roles` and `ten_minutes` with `--heap 512m`, on two cores | ok |
| 807 | `--stories limits,explosion` | ok |
| 107 | `--nodes 18 --heap 512m --faults kill@assembler,power-all,woken,partition@assembler,struck-drain --seconds 10 --load .04`, with `cutline.cores=1`, on 32 cores that it shared with the end of the long run | ok, beside a further 107,146 acknowledged writes, 4,841 `GET`s and 13,601 answers. Beside a fault of one node the oldest cut was 2.7 s. Well again 24 s after the loss of power |

### The check of fda76153

Seven runs dealt 40 faults on 3 and 5 nodes, beside 249,627 acknowledged writes, 32,509 `GET`s and 37,216 answers. The staged stories ran too.
All had `--opts='-Dcutline.cores=2 -XX:TieredStopAtLevel=1'`, but seed 43 had the JVM's usual compilers. Each had six cores unless its row says otherwise. No seed was run twice.

| seed | arguments | result |
| --- | --- | --- |
| 16 | as at f5f98ea | ok. The oldest cut was 2.6 s |
| 42 | as at f5f98ea | ok. Mixed bulks were served at the full rate. Nearly all single writes were served, so that flood was not beyond capacity |
| 43 | as at f5f98ea | **P6**: 66 of 302 joins had no answer in 10 s, at 40% of capacity. None ended in the 10 s before the kill. One replay of that join had taken 11 s of the warm-up's 20. It is [bug 44](bugs/44-cold-nodes.md), and no cause was shown |
| 700 | `--faults full-disks,woken,needless-override,metadata-loss,hung-disk@leader,slow-disk:1200@assembler,full-disk,loss:30@leader,flaky-disk,thin,power-all-lagging --seconds 10 --load .25 --beside schema` | **P6**: a cut of 8.1 s beside `flaky-disk`, as that node's leaders [failed in turn](bugs/passing-disk-errors.md). The first form of `passing_disk_errors_age_cuts.py` gave 5.2 and 5.6 s, and 0.4 s without errors |
| 701 | `--nodes 5 --faults struck-drain:1,loss:30@assembler,hung-disk@assembler,full-disks:3,woken,metadata-loss,thin:1,power-all --seconds 10 --load .15 --beside schema` | ok. Well again 52 s after the full disks |
| 702 | `--faults heavy-query,stalled-clients,write-flood,query-flood,sigterm@assembler,partition,kill@assembler --seconds 13 --load .25 --beside tools` | ok. The floods were served at 97% and about 80% of capacity |
| 703 | `--faults stale-wiped-down,two-down,lost-shard,corrupt,replicas,snapshot:1,power-all-old --seconds 8 --load .12`, on four cores | ok |
| 704 | `--stories local,limits,settings,explosion,secured,founding,roles`, on two cores that it shared with seed 705 | **W13**: a document of 16 MB got 503, while nodes paused for up to 1 s. It ran out of time in `explosion`, so only the first three stories were judged |
| 705 | `--stories ten_minutes --heap 512m`, on those two cores | ok |
| 706, 707, 708 | `--stories secured,founding`; `roles` with `--heap 512m`; `explosion`, on four cores | ok |
| 709 | `--stories limits`, as a control for seed 704 | ok |

### The check of 8c27b7b9

Four runs of `promise_check.py` dealt 26 faults on 3 and 5 nodes, beside 159,291 acknowledged writes, 21,528 `GET`s and 23,981 answers. **No write was lost, no answer was wrong and no cut was torn.**
All had `--opts='-Dcutline.cores=2 -XX:TieredStopAtLevel=1'` and seven cores, which seeds 642 and 644 shared for a time with other small clusters. No seed was run twice.

| id | result |
| --- | --- |
| **O3** | **Broken** in seed 641, by a new bug. An index went from one replica to three, all nodes lost power, and the node that had held the only replica lost its disk. It was sent a checkpoint that named it as the only voter, elected itself, applied an entry of its own, and did not follow the leader again. It stayed untrusted, and health stayed yellow. That was read from its files. It was seen once: five staged tries with such a checkpoint, but without the loss of power, all recovered. Also **failed** in seed 640 |
| **P6** | **Broken** in seed 641: one answer had a cut of 5.2 s beside `flaky-disk`. No cause was found. Beside the other faults of one node the oldest cut was 4.8 s, and no query failed |
| O6 | Held on five nodes. Reported as broken in seed 644, where the fault asked for what is not promised |
| B1, B3, B4, P1 to P5, W1 to W11, Q1 to Q9, Q11, Q13, M1 to M3, O11 to O13 | Held. The p99 of `age_ms` while healthy was at most 1.1 s |
| B2, W13, Q14 to Q16, M6, O1, O4, O15 to O19, S5, S8 | Held, in a few checks each. B2 had 200,000 keys |
| P7 to P9, W12, Q10, Q12, M4, M5, O2, O5, O7 to O10, O14, O20, O21, S1 to S4, S6, S7 | Not checked. Nor were the ten whole minutes of W8 and Q5 |

| seed | arguments | result |
| --- | --- | --- |
| 640 | `--faults worst,power-all,kill@assembler,hung-disk@leader --seconds 10 --load .25 --beside schema,tools` | **O3**: as in seed 104, `accept-metadata-loss` on a cut-off node undid a deletion, and that index stayed red. The fault holds back the deletions of `schema`, but not those of `tools`. That ended the run, so seed 644 dealt the last four faults |
| 641 | `--faults erratic --seconds 10 --load .25 --beside schema,tools` | **O3** after `thin`, and **P6**, as above |
| 642 | `--nodes 5 --faults kill@assembler,pause@leader,partition@assembler,loss:30@leader,drain --seconds 13 --load .15 --beside schema` | ok. The oldest cut was 2.8 s |
| 643, 645, 646 | `--stories local`; `limits`; `settings,explosion,roles` | ok |
| 644 | `--faults power-all,kill@assembler,hung-disk@leader,struck-drain --seconds 10 --load .25 --beside schema,tools` | **O6**: the drained node kept its replicas. Among three nodes they have nowhere to go, so `struck-drain` needs four |

### The check of c590a5eb

Eight runs of `promise_check.py` dealt 59 faults on 1 to 18 nodes, beside 375,538 acknowledged writes, 30,944 `GET`s and 50,334 answers. **No write was lost, no answer was wrong and no cut was torn.**
All had `--opts='-Dcutline.cores=2 -XX:TieredStopAtLevel=1'` (one core on 18 nodes) and six cores. Only seeds 607 to 609 had those to themselves, and 602 shared eight with much else. The set `erratic` is new.
Seeds 600, 601 and 603 were stopped unjudged, on cores that were many times overloaded.

| id | result |
| --- | --- |
| **O3** | **Broken** by `brief_disk_error_wedges_replica.py`, which seed 604 met by chance, and by `failed_log_deletion_leaves_index_red.py`. Also failed in seed 608 |
| **P6** | **Broken** by `stalled_log_reader_stops_all_sql.py`, and in seed 607, as in bug 44. Also failed on saturated cores, in seeds 604 to 606 and 608 |
| **P4**, **Q9**, **M4**, **O11** | **Failed** on saturated cores, by old cuts and the errors that follow them: P4 in seeds 604 to 606 and 608, Q9 in 604 and 605, M4 in 606, O11 in 604. Held elsewhere |
| **O20** | Held, but for the promises about time, which 18 nodes **missed** on six saturated cores |
| B1, B3, B4, P1 to P3, P5, W1 to W11, Q1 to Q8, Q11, Q13, M1 to M3 | Held |
| P7, P8, P9, W12, Q10, Q12, O1, O2, O4 to O6, O9, O10, O12, O13, O18 | Held, in one or a few faults each. Floods of plain bulks and of single writes were not dealt |
| B2, W13, Q14 to Q16, M6, O7, O8, O14 to O17, O19, S1 to S8 | Held, in a few staged requests each |
| M5, O21 | Not checked. Nor were the ten whole minutes of W8 and Q5 |

The three scripts' bugs were fixed afterwards. These runs do not test those fixes.

| seed | arguments | result |
| --- | --- | --- |
| 602 | `--nodes 1 --faults flaky-disk:3,power,flaky-disks:4,full-disks:1,flaky-disk:5,few-files,flaky-disks,failing-disk,power,clocks --seconds 8 --load .15` | ok |
| 604 | `--faults frozen-disk-and-log@assembler,frozen-files@assembler,full-disks,hung-disk@leader,woken,metadata-loss,slow-disk:1200@assembler,needless-override,loss:30@leader,resets@assembler,flaky-disk@assembler,few-files@assembler --seconds 15 --load .25 --beside schema,tools,rare` | **O3**: after `few-files` one replica never opened again, which ended the run before four more faults. Cuts of 29 and 7 s in the first two faults, while other clusters started on its cores. Seed 607 repeated those two |
| 605 | `--nodes 4 --faults flaky-disks,thin:1,resets-all,flaky-disks:4,few-files-all,sigterm-all,flaky-disk:5,thin,pause-all --seconds 8 --load .12 --beside schema` | Cuts of 15 s before the first fault, beside seed 604 |
| 606 | `--nodes 5 --faults dead-disk@assembler,link:2@assembler,kill@leader,loss:20@assembler,sigterm@assembler,struck-drain:1,full-disk,partition,power-all,replicas,power-all-old --seconds 13 --load .15` | Cuts of 5.1 s after `power-all` and 6.1 s in `replicas`, while another cluster started on its cores |
| 607 | `--faults frozen-disk-and-log@assembler,frozen-files@assembler,clocks,heavy-query,stalled-clients,mixed-flood,query-flood,cold@assembler --seconds 13 --load .25` | **P6**: cold nodes refused 4 of 260 queries beside a kill. The p99 of `age_ms` was 0.5 s, and the floods were served at about 90% of capacity |
| 608 | `--nodes 18 --heap 512m --faults kill@assembler,partition@leader,power-all --seconds 12 --load .03` | A cut of 5.6 s beside the kill. **O3**: 3 minutes after the loss of power, nodes were still being listed as down in turn, and some groups had no leader |
| 609 | `--stories`, all but `ten_minutes` | ok |
| 610 | `--faults partition,stale-wiped-down,lost-shard,two-down --seconds 14 --load .12` | ok |
| 611 | `--nodes 4 --faults outage:3@assembler,corrupt --load .08` | ok |

### The scripts

`run_all --state fixed` ran its 110 cases on b9623d1, five at a time on three cores each, and 105 said `ok`.

| case | result |
| --- | --- |
| `cursors_on_a_view_end_node.py` | [A later fix had brought bug 28 back](bugs/28-idle-cursors.md). That is mended, and it says `ok` |
| `wide_texts_hold_up_other_writes.py` | [Bug 27 was not wholly fixed](bugs/27-ordinary-writes-end-nodes.md). That is mended, and it says `ok` |
| `timeout_does_not_stop_like.py` | [The script counted the JVM's compilers](bugs/25-expressions-cannot-be-stopped.md). Corrected, it says `ok` |
| `slow_relay_is_never_avoided_by_writes.py`, `dead_relay_in_far_zone_is_never_replaced.py` | Their large clusters could not be staged on three cores, so they have no verdict |

On 63dbd389 it ran the 63 fixed cases of bugs 1 to 5, 8c, 9 to 14, 22, 23, 25 to 27, 29, 33 to 40, 47 and 48, and all said `ok`.

### The runs of `promise_check.py`

On three nodes unless they say otherwise, and with `--opts='-Dcutline.cores=2 -XX:TieredStopAtLevel=1'`. Seed 43 had the JVM's usual compilers, and 18 nodes had `cutline.cores=1`.
From seed 301 on, each cluster had four cores to itself and its clients, unless its row says otherwise. Up to seed 22 on 4d5dcfd, the host took a quarter to a third of their time.
The runs marked ‡, here and below, were made by the authors of the fixes that they test, so they are no independent check. "About" names the commit that the tested change became.

| seed | on | arguments | result |
| --- | --- | --- | --- |
| 101 | f00cd54 | `--faults several,crash-loop,corrupt,old-disk,full-disk --seconds 12 --load .4 --beside schema` | ok |
| 102 | f00cd54 | `--nodes 5 --faults replicas,power-all,drain,power-all-old,replicas,power-all-lagging,stale-wiped-down,storm,outage:3@assembler --seconds 15 --load .3 --beside schema` | ok |
| 103 | f00cd54 | `--faults full-disks,woken,needless-override,metadata-loss,full-disks:2,woken@assembler,metadata-loss --seconds 12 --load .4 --beside schema` | ok |
| 14, 15 | c4be94f | `--stories all`, in two parts | ok |
| 104 | c4be94f | `--nodes 5 --faults struck-drain,woken,struck-drain:1@assembler,metadata-loss,full-disks:3,needless-override --seconds 12 --load .3 --beside schema` | **P4**: 2.6 s. **O3**: `accept-metadata-loss` on a cut-off node undid a deletion that the others had made, and that index stayed red, which ended the run. That is what the override risks, so the fault now holds deletions back |
| 16 | c4be94f | as at f5f98ea, below | **P6**: with syncs of 1.2 s on one node, a cut of 8.2 s and five failed queries, as in bug 40 |
| 105 | c4be94f | `--nodes 18 --heap 512m --faults kill@assembler,pause@leader,partition@assembler,power-all,struck-drain,woken,link@assembler --seconds 12 --load .08` | **P4, P6, O3, O18**: cuts of 17 s with no fault and 29 s beside the kill. It ended after the third fault, as cuts stayed over 1.5 s old. The recorder itself stalled over 100 times |
| 106 | 560be05 | `--faults storm,failing-disk,hung-disk@leader,full-disks,corrupt,crash-loop,storm,power-all-lagging,woken --seconds 12 --load .4 --beside schema,tools` | **P4**: 1.7 s. **P6**: a cut of 5.4 s beside the failing disk. It shared its cores with seed 105 |
| 107 | ed41a7f | `--nodes 18 --heap 512m --faults kill@assembler,power-all,woken,partition@assembler,struck-drain --seconds 10 --load .04` | **P4, P6, Q9, O18**: on six saturated cores, refusals before the first fault, and a cut of 17 s beside the kill. Well again only 185 s after the loss of power. It was not compared with f5f98ea |
| 108 | ed41a7f | `--nodes 5 --faults metadata-loss,full-disks:3,needless-override,woken,replicas,power-all-old,struck-drain:1 --seconds 10 --load .15 --beside schema` | **P4**: 2.0 s |
| 43 | 98e3218 | as at f5f98ea | ok, but bug 44 shows only by chance |
| 109 | 242119b | `--faults power-all-old,metadata-loss,full-disks,power-all-lagging,stale-wiped-down,needless-override,corrupt,old-disk --seconds 8 --load .25 --beside schema` | ok |
| 22, 42 | 0e2561c | as at f5f98ea | **Not judged.** They ran at the same time, and each lost two nodes to a SIGKILL whose sender is unknown, with nothing in the nodes' or the kernel's logs. So neither turned green again, and both were stopped |
| 110 | f7ee73a | `--faults sigterm@assembler,partition,heavy-query,kill,failing-disk --seconds 13 --load .3` | ok. A cut of 4.6 s beside the failing disk |
| 111 | f7ee73a | `--faults full-disks,power-all-old,woken,metadata-loss,power-all --seconds 8 --load .3 --beside schema` | ok |
| 42 | f7ee73a | `--faults mixed-flood --load .3` | **P9**: no bulk served of a capacity of 180 a second, and a fifth unanswered, as in bug 43 |
| 112 | fb81bd6 | `--nodes 5 --faults stale-wiped-down,power-all --seconds 8 --load .2` | ok |
| 301 | 7f3ef0e | `--faults full-disks,hung-disk@leader,power-all-old,woken,link@assembler,metadata-loss,loss:30@leader,power-all-lagging,partition,needless-override,slow-disk:1200@assembler,stale-wiped-down --seconds 14 --load .3 --beside schema,rare` | **O3**: an index that was younger than the old disk had lost two replicas, and stayed red, as in seed 201 |
| 302 | 6c3cc97 | `--nodes 5 --faults struck-drain:1,hung-disk@assembler,full-disks:3,link:2@assembler,woken,power-all-old,loss:30@leader,metadata-loss,power-all-lagging,needless-override --seconds 12 --load .2 --beside schema,rare` | **P6**: a cut of 6.8 s beside the packet loss, as the lossy node's leads were taken over 8 s (bug 42). **P4**: 2.6 s. The four cores were 7% idle |
| 16 | 6c3cc97 | as at f5f98ea | ok. The oldest cut was 3.7 s |
| 22 | 4d5dcfd | as at f5f98ea | **P6**: a cut of 5.6 s with 40% of the assembler's packets lost (bug 42). **P4**: 2.8 s. The four cores were 9% idle |
| 42 | 4a2e973 | as at f5f98ea | **P9**: mixed bulks were served at 68% of capacity, and all were answered. The flood of one-document bulks was served at 40%, and again overran its client |
| 303 | 4a2e973 | `--faults partition@leader,power-all-lagging --seconds 30 --load .3 --beside schema,rare` | ok |
| 304 | 4a2e973 | `--stories`, all but `ten_minutes` | ok |
| 107 | bcb5404 | as above, on 32 quiet cores | ok. The oldest cut beside a fault of one node was 3.1 s |
| 400 | bcb5404 | `--stories ten_minutes` | ok, up to 600 s, past a lost disk and a loss of power |
| 401 | bcb5404 | `--earlier` f5f98ea, `--faults upgrade:1 --seconds 10 --load .25 --beside schema`, with `-Dcutline.spill_above=2mb` | **P4**: 2.1 s, on the same cores as seed 400. A mistake in the next fault, `snapshot`, ended the run |
| 402 | bcb5404 | `--faults snapshot,spill,snapshot:1,births,spill:1 --seconds 8 --load .12`, with the same flag | ok. Power was lost eight times inside an install, at each of its first six moves and deletions. It is not known whether `spill:1` filled the disk. A first try never struck an install, and was stopped unjudged |
| 403 | bcb5404 | `--alone --faults grow,power-all,tumult,births,tumult:1 --seconds 8 --load .15 --beside schema` | ok |
| 404 | bcb5404 | `--nodes 5 --earlier` f5f98ea, `--faults upgrade:2,births,tumult,forgotten:1,births:1 --seconds 8 --load .08` | **P4**: 3.4 s, on saturated cores. After one loss of power on all, the cluster was well only at the limit of 3 minutes. It also faulted O6, but `forgotten` had given up after seconds, by a mistake that is now corrected |
| 405 | d72a2e6 | `--faults hung-disk@leader,slow-disk:1200@assembler,full-disk,loss:30@leader,full-disks,woken,needless-override,metadata-loss,old-disk,power-all-old --seconds 10 --load .2 --beside schema` | ok. The oldest cut beside a fault of one node was 2.7 s |
| 406 | d72a2e6 | `--nodes 4 --faults forgotten:1 --load .05`, in a form that restarted a second node during the rebuilding | **O6**: the absent node could not be forgotten. Groups that were on both waited for it, as P7 demands, so the fault asked for what is not promised. It now pauses that node, and cuts its power afterwards |
| 406 | 95c7ee4 | the same, in the present form | ok |
| 408 | 95c7ee4 | `--faults kill@assembler,cold@assembler --seconds 8 --load .2 --beside schema` | ok, but bug 44 shows only by chance |
| 22 ‡ | about bef275f7 | as at f5f98ea, on five cores | **P4**: 1.7 s, on the idle index. The four losses of packets gave cuts of 2.2 to 2.9 s. On starved cores, a cut in `lossy_node_stalls_cuts.py` [still aged 5.5 s](bugs/42-lossy-node.md) |
| 42 ‡ | about a10b66ae | as at f5f98ea, on seven cores, with the flood of one-document bulks sent by `single_writes.py` | ok. With that client the latter flood also passed before the fix, so this [does not show the fix](bugs/43-floods-of-writes.md#floods-of-single-writes) |
| 43 ‡ | 86820f11 | as at f5f98ea, on six cores | ok. The slowest join took 2.1 s, but bug 44 shows only by chance |
| 501 | bb1874ee | `--faults loss:30@leader,link@assembler,power-all-old,kill@assembler,slow:1100@leader,stale-wiped-down,power-all-lagging --seconds 10 --load .25 --beside schema` | **O3**: an index that was made 4 s after the old disk was copied had lost two replicas, and stayed red, as in seed 301. No other index did. That ended the run before its last fault. The oldest cut beside a fault of one node was 2.8 s, and the p99 while healthy 0.6 s |
| 502 | bb1874ee | the same, with that last fault alone | **P4**: 1.9 s, in about 200 answers. The old cuts came within one second, just after the cluster was well again, as one node gave up several leads |

### The runs of `bin/cutline check`

Each with `--cache both --beside transactions,schema`, though that was not noted for seeds 512 and 230.

| seed | on | arguments | result |
| --- | --- | --- | --- |
| 201 | c4be94f | `--faults kill,empty-disk,old-disk,corrupt-file,full-disk,kill-all-lose-disk,stale-wiped-down,storm,recreate-split,change-replicas,rotting-files,add-node --write-rate 1000 --join-rate 10 --replay-seconds 30` | **Red for good** after `stale-wiped-down`, which ended the run. An index was younger than the old disk, so it had lost two replicas, and waited for an operator, as the fix of bug 8a intends. The story now has no index made in that moment |
| 202 | ed41a7f, with that story | `--nodes 5 --faults stale-wiped-down,recreate-split,change-replicas,stale-wiped-down --write-rate 500 --join-rate 5 --replay-seconds 20 --no-timing` | no violation |
| 203 | 242119b | `--faults kill,pause,partition,heavy-loss,lost-shard,heavy-query,kill-all-lose-disk --write-rate 1000 --join-rate 10 --replay-seconds 15` | no violation, timed. Writes stalled for at most 1.6 s, and the oldest cut was 3.3 s |
| 305 | 759474b | `--faults kill,heavy-loss,hung-disk,broken-link,kill-all-lose-disk --write-rate 1000 --join-rate 10 --replay-seconds 15` | no violation, timed. Writes stalled for at most 2.0 s, and the oldest cut was 3.2 s |
| 902 | bcb5404 | `--nodes 18 --heap 512m -Dcutline.cores=2 --faults kill@relay,slow:600@relay,cut-off-relay,pause@assembler --replay-seconds 15`, on 32 quiet cores | no violation, timed. Writes stalled for at most 1.9 s, and the oldest cut was 4.5 s |
| 407 | 95c7ee4 | `--faults kill,hung-disk@leader,partition,full-disk,kill-all-lose-disk --write-rate 1000 --join-rate 10 --replay-seconds 10`, on four cores | no violation, timed. Writes stalled for at most 2.0 s, and the oldest cut was 3.5 s |
| 512 ‡ | about bef275f7 | `--nodes 6`, with 1,000 writes and 10 joins a second on five cores, as a stand-in for six machines. Without `clock-step` | **P4**: up to 1.6 s. **P6**: a cut of 8.3 s and three failed queries beside [a broken link](bugs/silent-link.md). After the fix (8a331e99) only that fault was dealt again: no violation, and 3.0 s. Heavy loss gave 3.0 and 2.8 s |
| 230 ‡ | before c12d309c | its four faults, on seven cores | **P9**: a flood of writes was served at 61% of capacity. A flood of queries on cold nodes had a p99 of 10 s, and 7 of 774 had no answer. A large query beside stalled clients took 2.5 times as long, while the host took nearly half of the cores' time |
| 230 ‡ | about c12d309c | `--faults write-flood`, on seven cores | **P9**: [67% of capacity](bugs/43-floods-of-writes.md#the-rate-of-seed-230), where 70% is asked for |
| 700 ‡ | 86820f11 | `-Dcutline.projections=random --replay-seconds 15`, and the first twenty faults but `clock-step`, on six cores | no violation. It was not run before the fixes of bug 59 |

## What runs at f5f98ea showed

14 runs of `repro/checks/promise_check.py` on 3 and 5 nodes, with 82 faults, 694,988 acknowledged writes, 104,710 `GET`s and 108,817 answers, and one run of its staged stories. Packets and
unsynced writes were really lost. Each cluster shared 4 to 8 cores with its clients, so results that are only about time may be the machine's. The judge caught 22 of 22 doctored records, and both planted bugs that were tried.

| id | result |
| --- | --- |
| **P6** | **Broken** four ways. `slow_unreplicated_index_stops_all_cuts.py`: no cut of any index for over 30 s. `slow_disk_gets_lead_back.py`: 13 s, and failed queries. `lossy_node_stalls_cuts.py` and seed 22: up to 11.9 s at 20% loss. `held_cut_lost_by_faults_in_turn.py`. Unexplained: 5.8 s beside a frozen disk (seed 16), and failures beside a kill on cold nodes (seed 43) |
| **P9** | **Broken.** `mixed_bulks_collapse_writes.py` and seed 42: 0 to 1 bulks a second, half unanswered. Plain floods of bulks (94% of capacity) and of queries (87%) held, and so did stalled clients. A flood of one-document bulks failed too, but overran its client |
| **Q9** | **Broken** on cold nodes: `cold_nodes_refuse_queries.py` and seed 43. The range of SQL was not checked |
| **Q5** | **Broken** by `held_cut_lost_by_faults_in_turn.py`. Otherwise held, in 20,421 checks of transactions of up to 2 minutes |
| **Q4** | No answer was too old, in 98,082. Once, in the first script under P6, the error named no shard |
| **O13** | **Broken.** `load_stops_if_first_node_is_down.py` and seed 21. No load that ended well lost or doubled a row |
| **P4** | **Failed** in 5 of 14 runs (seeds 1, 2, 12, 13, 21), with a p99 of 1,524 to 1,943 ms on busy cores, mostly just after a start. No cause was found |
| O3 | Green again after every fault. In the flood of one-document bulks a node ended by a SIGKILL whose sender is unknown |
| P1, B1, B3, B4, Q6, Q7, Q8, Q11, Q13 | Held: every answer, among them 44,442 joins, 256 that a fault met, 6,615 `COPY`s and 526 slow reads |
| P2, P3, Q1, Q2, Q3 | Held: every cut, 7,913 with `latest` and 6,444 with `min_cut` |
| P5, W1, W2, W3, W6 | Held: every write, also through five losses of power on all nodes with a wiped or an old disk |
| W4, W5, W7, W8, W9, W10, W11 | Held, with `if_seq_no`, `create` and `update` racing through all nodes; 12,084 counts; 620 waits. Tombstones were not watched for a full 10 minutes |
| P7, W12, P8 | Held, in one or two faults each |
| M1, M2, M3, M4, M5 | Held: 202, 95, 13,190, 2,781 and 18 checks |
| O1, O2, O11, O12 | Held: 39, 3,192, 244 and 18 checks |
| O4, O5, O6, O9, O10, O18, Q10, Q12 | Held, in one or two faults each. Seed 21 faulted O5 by a mistake in the rule, since corrected |
| B2, W13, O7, O8, O14 to O17, S1 to S7 | Held, in a few staged requests each, which is thin. B2 had 200,000 keys |

The runs, each with `--opts='-Dcutline.cores=2 -XX:TieredStopAtLevel=1'`. Those marked * had the JVM's usual compilers, and those marked † also `-Dcutline.view_eager=true`.
The sets have grown since, so the faults are written out.

| seed | arguments |
| --- | --- |
| 1 *†, 3 *† | `--faults kill,power-all --seconds 8`; `--faults kill --seconds 8` |
| 2 *† | `--faults hung-disk@leader,loss@leader --beside schema,tools` |
| 11 | `--faults slow-disk:300,slow-disk@leader,slow-disk@assembler,hung-disk@leader,hung-disk@assembler,failing-disk,full-disk,large-packets@leader,large-packets@assembler --seconds 25 --load .5` |
| 12 † | `--faults partition,deaf,mute,link@leader,link@assembler,loss@leader,loss@assembler,slow@leader,slow@assembler,flap,narrow --seconds 25 --load .5 --beside schema` |
| 13 | `--faults several,sigterm@assembler,crash-loop,corrupt --load .5 --beside schema` |
| 14 | `--stories all` |
| 15 | `--faults loss:10@assembler,loss:20@assembler,loss:30@assembler,loss:20@leader,loss:30@leader,loss:60@assembler,flap:700@assembler,flap:1000@leader,stutter:700@assembler,starve@assembler --seconds 30 --load .5 --beside rare` |
| 16 | `--faults frozen-disk@leader,frozen-disk@assembler,slow-disk:700@assembler,slow-disk:1200@leader --seconds 45 --load .5 --beside rare,schema` |
| 21 † | `--nodes 5 --faults sigterm@assembler,link:2@assembler,link:3@leader,replicas,recreate:2,drain,outage:3@assembler,empty-disk,lost-shard,power-all,hung-disk@assembler,storm --seconds 20 --load .3 --beside schema,tools,rare` |
| 22 | `--nodes 5 --faults loss@assembler,loss@leader,loss:20@assembler,loss:20@assembler,slow:1100@assembler,slow-disk@leader,stale-wiped-down,outage:1@leader --seconds 25 --load .4 --beside schema,rare` |
| 41 * | `--faults heavy-query,write-flood,query-flood,stalled-clients,kill-all --load .5` |
| 42 | `--faults mixed-flood,single-flood --load .3` |
| 43 * | `--faults cold@assembler --load .3` |
| 44 | `--faults pause@assembler,old-disk,power,recreate,sigterm@leader --seconds 6 --load .5 --beside schema` |

## The runs of `bin/cutline check` up to 60c5446

The runs of the whole check, in order within each table. Those of `FaultCheckTest`, and a few that the journals of single parts
report, are left out. Writes are those acknowledged in bulks. Answers are probe answers, which are all checked, plus the joins that were replayed.
The [journal](fault-check.md) has what is known of the cause of each violation, and any fix.

### The latest runs

**The last whole pass had the nodes of 60c5446. It found no wrong answer, no torn cut, and no write that was lost or applied twice. Of its 17 runs, one broke promise 6.**
What is open:

- **Promise 6, under heavy loss.** On six machines at full load, with 40% of one node's packets lost, a cut aged 5.5 s, where 5 are allowed (seed 512). No query failed. That node's
  groups got new leaders only after 5.8 s. Such a node now [loses its leads sooner](bugs/42-lossy-node.md), and six nodes on one machine, at a twentieth of the writes, had 3.0 s. The run on six machines has not been repeated. The same fault kept the promise with seeds 210 and 412.
- **Promise 9, in a flood of writes.** It was broken once in those five runs (seed 230 on 00d821c), and [still misses that rate](bugs/43-floods-of-writes.md). They served 273 to 310 bulks/s,
  which was 61 to 93% of the capacity that each had measured, against a limit of 70%.
- **Promise 6, on cold nodes that are short of CPU,** was broken by refusals with seeds 223 and 302. Since 95317f8 each has passed twice of twice, which is little evidence.
- A node with a heap of 1 GB has [run out of memory](memory-pool.md) under the fuzzer's hungry statements, though in none of these runs.

**Six machines** of 4 cores with 4 GB heaps, and one of 8 for the clients: `standard`, 300 joins/s on 900 connections, and 20,000 writes/s. They were virtual, and their traffic
went through tunnels. With seed 210, each network fault lasted 40 s.

| commit | seed | faults | writes | answers | violations |
| --- | --- | --- | --- | --- | --- |
| 7789aef | 210 | a broken link to the assembler; 1.2 s of delay; 40% loss; 10 Mbit/s; a partition; clock steps of hours; power loss on the assembler; power loss on all, with one disk wiped | 16,497,915 | 61,277 + 240,955 | none |
| 00d821c | 412 | the same, for 35 s each | 9,486,946 | 33,806 + 138,532 | none |
| 60c5446 | 512 | the same as seed 412 | 9,283,118 | 34,273 + 140,551 | **6: a cut of 5,512 ms, under 40% loss** |

Over the seven faults of one node in each run, writes stalled for at most 2.6, 2.0 and 1.9 s, the oldest cut was 3.1, 3.8 and 5.5 s old, and the slowest join on another node took 705, 573 and 625 ms.
The cluster was well 54, 35 and 35 s after the power loss on all.

**One machine**: `small` on three nodes, 20 joins/s and 2,000 writes/s, each run on a quiet machine of 8 cores. Every join was replayed. *Short* is the first twenty faults that
`--help` lists, from `kill` to `storm`. *Beside* is `--beside transactions,schema --cache both`.

| commit | seed | faults | writes | answers | violations |
| --- | --- | --- | --- | --- | --- |
| 7789aef | 200 | beside: short | 832,842 | 14,203 + 8,129 | none |
| 7789aef | 201 | strained: short | 712,390 | 11,213 + 7,574 | none |
| 7789aef | 202 | `delay-sweep@leader` | 978,554 | 15,222 + 9,040 | none |
| 7789aef | 203 | `delay-sweep@assembler` | 885,739 | 15,032 + 9,056 | none |
| 7789aef | 204 | beside: `slow-assembler`, `slow-assembler:1200`, `assembler-link`, `heavy-loss`, `stutter`, `stutter:900` | 942,136 | 18,516 + 9,616 | none |
| 7789aef | 205 | `--write-rate 4000`: `narrow`, `stalled-index`, `hungry-query` | 647,320 | 5,709 + 3,150 | none |
| 7789aef | 206 | `--warmup 45`: `rotting-files`, `add-node` | 226,944 | 4,105 + 2,283 | none |
| 7789aef | 207 | beside, `--fault-seconds 40`: `kill`, `pause`, `partition`, `deaf`, `mute`, `broken-link` | 561,058 | 10,267 + 5,722 | none |
| 7789aef | 208 | beside, `--nodes 5`: `recreate-split`, `recreate-cut-off`, `recreate-paused`, `assembler-link`, `slow` | 731,247 | 23,384 + 6,994 | none |
| 7789aef | 211 | `query-flood`, `wipe-in-flood` | 268,168 | 2,457 + 2,661 | 9: 98% of the flood got no answer in 10 s, none was refused, and light joins took 8 s |
| 7789aef | 212 | `write-flood` | 120,734 | 1,757 + 1,889 | 9: 35 bulks/s of a capacity of 313, and half got no answer |
| 7789aef | 213 | `stalled-clients` | 122,104 | 2,080 + 1,019 | none, in a first form without the large query |
| 7789aef | 215 | `stalled-clients` | 117,587 | 2,364 + 1,198 | 9: the large query was refused 58 times of 58 |
| 6dcbbe1 | 216 | beside: short | 830,991 | 14,049 + 8,061 | none |
| 6dcbbe1 | 217 | beside, `--nodes 5`: `recreate-split`, `recreate-cut-off`, `recreate-paused`, `assembler-link`, `slow` | 726,290 | 22,867 + 7,328 | none |
| 6dcbbe1 | 218 | `write-flood` | 136,000 | 2,136 + 1,628 | 9: 160 bulks/s of 242, and 9% got no answer |
| 6dcbbe1 | 219 | `--write-rate 4000`: `narrow`, `stalled-index`, `hungry-query` | 647,776 | 5,696 + 3,161 | none |
| 7508d08 | 220 | `query-flood`, `wipe-in-flood` | 278,739 | 4,369 + 2,697 | 9: 36 of 3,307 queries got no answer in 10 s |
| 7789aef | 221 | `stalled-clients` | 118,603 | 2,334 + 1,164 | 9: the large query was refused 60 times of 60, and two others |
| 7508d08 | 222 | `stalled-clients` | 111,166 | 2,096 + 1,119 | 9: the same, 59 times and one |
| 7508d08 | 223 | strained: short | 827,898 | 12,848 + 8,111 | 6: three queries were refused as overload, just after the recovery from `kill-all` |
| feaaf43 | 223 | strained: short | 809,853 | 12,002 + 7,625 | 6: the same refusal, 66 times, after the recovery from faults of several nodes |
| 7455d86 | 224 | beside: `slow-assembler`, `slow-assembler:1200`, `assembler-link`, `heavy-loss`, `stutter`, `stutter:900` | 976,555 | 18,144 + 9,937 | none |
| 7455d86 | 225 | beside: short | 940,433 | 14,270 + 8,915 | none |
| 7455d86 | 226 | `write-flood` | 183,043 | 2,298 + 1,740 | 9: 8.2 s to an answer at p99, and 69 of 33,571 got none |
| 7455d86 | 227 | `--write-rate 4000`: `narrow`, `stalled-index`, `hungry-query` | 665,706 | 5,646 + 3,419 | none |
| before 96f65a3 | 228 | on a busy machine, `--no-timing`, at a quarter of the load, `--nodes 5`: `change-replicas` | 54,556 | 4,540 + 669 | none |
| before 96f65a3 | 229 | beside, `--nodes 5 --rounds 2`: `change-replicas` | 357,044 | 8,942 + 3,286 | none |
| abd07e3 | 230 | `query-flood`, `write-flood`, `stalled-clients`, `wipe-in-flood` | 503,093 | 8,486 + 5,222 | 9: 47 of 3,815 queries got no answer in 10 s. The other three faults broke nothing |
| abd07e3 | 231 | `delay-sweep@assembler` | 942,754 | 15,098 + 8,988 | none |
| abd07e3 | 232 | beside, `--fault-seconds 40`: `kill`, `pause`, `partition`, `deaf`, `mute`, `broken-link` | 585,919 | 10,031 + 6,026 | none |
| feaaf43 | 233 | beside: short | | | stopped by hand for lack of time, and not judged |
| 6b3e5a4 | 234 | beside, `--warmup 45`: `kill`, `partition`, `empty-disk`, `rotting-files` | 334,991 | 6,134 + 3,289 | none |
| 00d821c | 223 | strained: short | 817,026 | 12,029 + 8,411 | none |
| 00d821c | 230 | `query-flood`, `write-flood`, `stalled-clients`, `wipe-in-flood` | 475,778 | 8,823 + 4,965 | 9: the flood of writes was served at 276 bulks/s, of a capacity of 450 |
| 00d821c | 302 | strained, on six nodes with relays: `kill`, `pause`, `partition`, `deaf`, `mute`, `delay`, `loss`, `broken-link`, `lost-shard`, `heavy-query` | 413,871 | 12,967 + 3,855 | 6: 97 queries were refused as overload, from 2 s into the first `kill`, on cold nodes |
| 00d821c | 304 | `--cache both --nodes 5 -Dcutline.task_rows=10`: `kill`, `pause`, `partition`, `deaf`, `mute`, `delay`, `loss`, `broken-link`, `slow:1100@leader`, `narrow` | 501,217 | 14,797 + 5,283 | none |
| 00d821c | 400 | beside, `-Dcutline.projections=random`: short | 880,412 | 13,879 + 9,229 | none |
| 00d821c | 401 | strained: short | 859,297 | 11,825 + 8,316 | none |
| 00d821c | 402 | `delay-sweep@leader` | 926,312 | 15,181 + 9,032 | none |
| 00d821c | 403 | `delay-sweep@assembler` | 973,121 | 15,138 + 9,032 | none |
| 00d821c | 404 | beside: `slow-assembler`, `slow-assembler:1200`, `assembler-link`, `heavy-loss`, `stutter`, `stutter:900` | 944,307 | 18,609 + 9,846 | none |
| 00d821c | 405 | `--write-rate 4000`: `narrow`, `stalled-index`, `hungry-query` | 665,646 | 5,631 + 3,187 | none |
| 00d821c | 406 | `--warmup 45`: `rotting-files`, `add-node` | 145,984 | 2,955 + 1,514 | the check gave the new node a port that was taken, so it did not start |
| 00d821c | 406 | `--warmup 45`: `rotting-files`, `add-node`, with `--base-port` | 228,505 | 4,237 + 2,237 | none |
| 00d821c | 407 | beside, `--fault-seconds 40`: `kill`, `pause`, `partition`, `deaf`, `mute`, `broken-link` | 512,306 | 10,273 + 5,764 | none |
| 00d821c | 408 | beside, `--nodes 5`: `recreate-split`, `recreate-cut-off`, `recreate-paused`, `assembler-link`, `slow` | 730,444 | 22,929 + 7,104 | none |
| 00d821c | 409 | `query-flood`, `write-flood`, `stalled-clients`, `wipe-in-flood` | 483,490 | 8,714 + 4,970 | none |
| 00d821c | 410 | beside, `--nodes 5 --rounds 2`: `change-replicas` | 279,888 | 8,491 + 3,036 | none |
| 95317f8 | 221 | `query-flood` | 165,201 | 3,067 + 1,725 | none |
| 95317f8 | 223 | strained: short | 819,357 | 12,072 + 8,796 | none |
| 95317f8 | 230 | `query-flood`, `write-flood`, `stalled-clients`, `wipe-in-flood` | 475,164 | 8,765 + 4,976 | none |
| 95317f8 | 302 | strained, on six nodes with relays: `kill`, `pause`, `partition`, `deaf`, `mute`, `delay`, `loss`, `broken-link`, `lost-shard`, `heavy-query` | 413,871 | 13,037 + 3,955 | none |
| 60c5446 | 223 | strained: short | 824,332 | 12,376 + 8,886 | none |
| 60c5446 | 230 | `query-flood`, `write-flood`, `stalled-clients`, `wipe-in-flood` | 468,812 | 8,666 + 4,905 | none |
| 60c5446 | 302 | strained, on six nodes with relays: `kill`, `pause`, `partition`, `deaf`, `mute`, `delay`, `loss`, `broken-link`, `lost-shard`, `heavy-query` | 410,805 | 12,828 + 3,914 | none |
| 60c5446 | 304 | `--cache both --nodes 5 -Dcutline.task_rows=10`: `kill`, `pause`, `partition`, `deaf`, `mute`, `delay`, `loss`, `broken-link`, `slow:1100@leader`, `narrow` | 500,015 | 14,871 + 5,264 | none |
| 60c5446 | 406 | `--warmup 45`: `rotting-files`, `add-node`, with `--base-port` | 230,226 | 4,207 + 2,250 | none |
| 60c5446 | 500 | beside, `-Dcutline.projections=random`: short | 921,508 | 15,030 + 9,569 | none |
| 60c5446 | 501 | strained: short | 778,868 | 11,652 + 8,038 | none |
| 60c5446 | 502 | `delay-sweep@leader` | 906,767 | 14,880 + 9,143 | none |
| 60c5446 | 503 | `delay-sweep@assembler` | 893,282 | 15,273 + 8,943 | none |
| 60c5446 | 504 | beside: `slow-assembler`, `slow-assembler:1200`, `assembler-link`, `heavy-loss`, `stutter`, `stutter:900` | 958,915 | 18,727 + 9,841 | none |
| 60c5446 | 505 | `--write-rate 4000`: `narrow`, `stalled-index`, `hungry-query` | 643,269 | 5,687 + 3,225 | none |
| 60c5446 | 506 | `--warmup 45`: `rotting-files`, `add-node` | 232,657 | 4,234 + 2,293 | none |
| 60c5446 | 507 | beside, `--fault-seconds 40`: `kill`, `pause`, `partition`, `deaf`, `mute`, `broken-link` | 548,805 | 10,445 + 5,740 | none |
| 60c5446 | 508 | beside, `--nodes 5`: `recreate-split`, `recreate-cut-off`, `recreate-paused`, `assembler-link`, `slow` | 713,124 | 22,448 + 6,946 | none |
| 60c5446 | 509 | `query-flood`, `write-flood`, `stalled-clients`, `wipe-in-flood` | 458,023 | 8,705 + 4,956 | none |
| 60c5446 | 510 | beside, `--nodes 5 --rounds 2`: `change-replicas` | 281,671 | 8,000 + 3,055 | none |

**Planted bugs.** On 7789aef, with seed 214, each of the eleven broke the promise that it is listed under. On 00d821c, with seed 411, ten did, and `no-failover` made no query fail.
It was [made to bite](fault-check.md#what-was-wrong-with-the-check), and on 60c5446, with seed 511, all eleven were caught.

### Earlier runs

**One of these had wrong answers, from files that were damaged under a running node; that is fixed. None had a torn cut, or a write that was
lost or applied twice.** Once (seed 94), a node that was cut off from the metadata answered from an index
that had been deleted. A deletion now [waits until no node can](deleting-an-index.md).

These runs had no fault longer than 8 s on one machine, and excused `broken-link`. With the faults that were added since, the nodes of
c8af770 break promises 3, 5, 6 and 8, and lose acknowledged writes to a deleted index. See [the longer faults](#the-longer-faults).

**Six machines** of 4 cores with 4 GB heaps, and a seventh for the clients: `standard`, 300 joins/s on 900 connections, and
20,000 writes/s. They were virtual, about 1 ms apart. Their power losses dropped unsynced writes.

| commit | seed | faults | writes | answers | violations |
| --- | --- | --- | --- | --- | --- |
| ac0aef8 | 11 | power loss on the assembler; pause; partition; 200 ms of delay; 10% loss; clock steps of hours; power loss on all, with one disk wiped | 11,864,427 | 42,169 + 1,690 of 175,187 | none |
| 58b272d | 12 | delay and a one-way partition of the assembler; 30% loss; a disk at 20 operations/s; an old disk; an outage of 80 s; power loss on all, and again 15 s after the restart with one disk wiped | 10,943,063 | 37,498 + 1,725 of 162,176 | none |
| 20c4a0b | 13 | one-way partitions, inwards and outwards; power loss on one; power loss on all, with one disk wiped | 6,153,835 | 21,559 + 2,297 of 89,387 | none |
| a51b91b | 30 | power loss on the assembler | 2,599,964 | 10,055 + 1,276 of 39,771 | none |
| 8feec3c | 41 | pause; power loss on the assembler; partitions both ways, inwards and outwards; 200 ms of delay; 20% loss; an old disk; clock steps of seconds and hours; SIGTERM; power loss on all, with one disk wiped; an empty disk | 10,691,391 | 39,714 + 2,413 of 160,133 | none |
| 8ad127f | 81 | `--cache both`: kill of the assembler; pause; partitions both ways and inwards; SIGTERM; power loss on one; power loss on all, with one disk wiped | 9,391,378 | 26,047 + all 123,804 | none |
| 8cba887 | 95 | the same, and a partition outwards | 10,757,887 | 30,510 + all 153,137 | none |
| fa7d0c9 | 98 | no cache: pause; partitions both ways and inwards | 2,865,204 | 8,791 + all 42,746 | none |
| a1965d3 | 95 | the same with `--cache both` | 2,803,096 | 8,720 + all 42,831 | none |

Over their 46 faults of one node, no query to another node failed, writes stalled for at most 2.6 s, and no cut was older than
3.8 s. While healthy, the p99 of the joins' `age_ms` was 376 to 672. The slowest join took 706 ms in the first five runs, which had no cache.
On 8ad127f and 8cba887 it took 1.3 to 3.9 s for each silent node, and after a fix, on a1965d3, 0.4 to 0.6 s. With seed 98 it took up to 1.5 s, as the silence ended.
A kill, a SIGTERM or a power loss gave at most 0.9 s,
the node's return included. A returning node took 40 s to over a minute to be green, and up to 143 s after the power loss on all.

**Eighteen nodes** on those six machines, so that cuts and writes are relayed: `small`, 20 joins/s, 2,000 writes/s, `--cache both`. Four relays of
cuts were killed, paused, paused for 400 ms of every 500, and sent SIGTERM. The fifth's machine was cut off, and the assembler paused. Then all lost power, and one disk was wiped.

| commit | seed | writes | answers | violations |
| --- | --- | --- | --- | --- |
| 8ad127f | 91 | 623,199 | 23,601 + 5,646 | promise 4, by a bug in the check |
| fa7d0c9 | 91 | 613,330 | 29,804 + 5,564 | none |

**Four such machines**, and one of 8 cores for the clients. Every join was replayed.

| commit | seed | load | faults | writes | answers | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 6739c0e | 64 | `explosion` with three replicas and 11 GB heaps: a join of 2,000,000 keys every 4 s, and 2,000 writes/s | two kills and two pauses, each when its victim was scanning for such a join | 788,108 | 19,368 + 106 | none |
| bc2f5d5 | 67 | `standard` at full load, `--cache both` | two kills and a pause | 7,122,313 | 9,761 + 106,200 | none |

With seed 64 each fault met one or two joins halfway, and the slowest join took 3.8 s. With seed 67 the slowest took 5.4 and 4.3 s, each
while a killed node was coming back, which seeds 81 and 95 on six machines did not repeat.

**One machine**: `small` on three nodes, 20 joins/s and 2,000 writes/s. Seeds 1 to 3, and those with `--no-timing`, ran on a machine
that was busy with other work, and the rest on quiet ones of 8 cores. Only seeds 3 and 46 had `clock-step`.

| commit | seed | faults | writes | answers | violations |
| --- | --- | --- | --- | --- | --- |
| before ac0aef8 | 1 | 5 | 227,581 | 2,479; a bug in the check stopped the replay | promise 4: p99 of 1,562 ms |
| ac0aef8 | 2 | 12 | 650,141 | 7,393 + 6,004 | promise 6: `deaf`, `empty-disk`, `old-disk` |
| ac0aef8 | 3 | `clock-step` and `full-disk`, twice | 177,631 | 2,174 + 1,866 | promise 6: `full-disk`, twice |
| 58b272d | 21 | 18 | 602,944 | 9,464 + 5,835 | promise 6: `deaf` |
| 58b272d | 22 | 18 | 618,835 | 9,547 + 5,849 | promise 6: `deaf` |
| a177299 | 21 | `deaf` 6 times, `storm` 5 times | 517,935 | 7,692 + 5,677 | promise 6: `deaf`, once |
| a177299 | 23 | on five nodes: `storm` 4 times, `stale-wiped-down` and `corrupt-file` twice | 555,275 | 11,720 + 5,222 | none |
| 20c4a0b | 21 | `deaf` 6 times, `storm` 5 times | 575,024 | 8,899 + 6,597 | none |
| 20c4a0b | 22 | 19: all but `clock-step` | 721,076 | 11,383 + 8,107 | none |
| 97007f2 | 24 | `kill`, `deaf`, `stale-wiped-down`, `kill-all-lose-disk` | 158,349 | 2,280 + 1,510 | none |
| before dd9b292 | 785386392 | strained, `--no-timing`, at a quarter of the load: `kill`, `pause`, `partition` | 50,861 | 3,045 + 526 | none |
| a51b91b | 31 | strained: 7 | 300,927 | 4,630 + 3,213 | none |
| a51b91b | 32 | strained: 7 others | 238,587 | 4,248 + 2,431 | none |
| 8feec3c | 42 | 19 | 746,656 | 11,612 + 7,659 | none |
| 8feec3c | 43 | 19 | 735,579 | 11,149 + 7,819 | none |
| 8feec3c | 44 | strained: 19 | 717,246 | 11,968 + 7,736 | none |
| 8feec3c | 45 | on five nodes: 19 | 850,063 | 22,162 + 9,027 | none |
| 8feec3c | 46 | `--no-timing`: `clock-step`, twice | 66,484 | 1,425 + 777 | none |
| ce7c7ba | 51 | 19 | 707,717 | 10,972 + 7,578 | none |
| ce7c7ba | 52 | strained: 19 | 744,019 | 11,710 + 8,157 | none |
| before 6474a0a | 61 | `--no-timing`: `kill-all-lose-disk`, `stale-wiped-down`, `old-disk`, `kill-all` | 166,740 | 1,705 + 1,693 | none |
| 6be2ca6 | 61 | `rotting-files`, in a first form that also damaged the node's name | 128,622 | 2,611 | the node refused to start, rightly |
| 6be2ca6 | 62 | both `--beside`: 18 | 1,046,225 | 20,176 | no recovery from `full-disk`; three more by a bug in the check |
| ecf4332 | 61 | `rotting-files` 3 times | 247,209 | 4,559 + 2,579, and 63 whole indices | **promise 1: 12 of those 63** |
| 6739c0e | 63 | both `--beside`: `kill`, `add-node`, after two runs in which the check could not start the new node | 151,115 | 2,861 + 1,579 | none |
| 6739c0e | 65 | on five nodes, both `--beside`: 6 | 314,084 | 7,655 + 2,908 | none |
| bc2f5d5 | 66 | `--cache on`, eager, both `--beside`: 15 | 726,953 | 10,485 + 7,246 | `max_staleness`: 31.4 and 31.7 s, in a `storm` |
| 052ec3f | 61 | `rotting-files` 3 times | 256,135 | 4,875 + 2,655, and 54 whole indices | none |
| 052ec3f | 62 | both `--beside`, `--cache both`: 5 | | | stopped by hand: the check's `storm` waited for a green that could not come |
| cfea9ec | 68 | `--beside schema`: `full-disk` 8 times | 322,353 | 6,589 + 3,335 | none |
| eba1e76 | 62 | both `--beside`, `--cache both`: 19 | 764,784 | 12,578 + 8,159 | `max_staleness`: 30.2 s, in `last-node` |
| eba1e76 | 66 | `--cache on`, eager, both `--beside`: 15 | 768,633 | 12,037 + 7,157 | none, though nothing had been done about `max_staleness` |
| 8ad127f | 82 | both `--beside`, `--cache both`: 19 | 822,501 | 12,966 + 8,311 | none |
| 8ad127f | 83 | strained, on six nodes with a tree, which overloads the machine: 19 | 1,269,566 | 27,517 + 12,665 | `refresh=wait_for`: 2 answers of 3,484 |
| 8ad127f | 66 | `--cache on`, eager, both `--beside`: 19 | 869,263 | 13,469 + 8,572 | none |
| 8ad127f | 84 | `rotting-files` twice, `add-node` | 352,774 | 5,796 + 3,844 | promise 6: a cut of 5,329 ms in `add-node` |
| 8ad127f | 85 | on 18 nodes | | | stopped by hand: a load of 270 on 8 cores |
| 8ad127f | 86 | secured, both `--beside`, `--cache both`: 8 | 446,022 | 5,901 + 4,422 | none |
| 8ad127f | 87 to 89 | `add-node`, in three runs | 484,190 | 8,295 + 4,727 | none |
| 8ad127f | 90 | strained, on four nodes with a tree, at half the load: 19 | 461,539 | 17,313 + 4,884 | none |
| 737fd08 | 84 | `rotting-files` twice, `add-node` | 307,149 | 5,506 + 3,259 | none |
| 737fd08 | 93 | the same | 317,445 | 5,558 + 3,148 | none |
| 737fd08 | 92 | both `--beside`, `--cache both`: 19 | 843,854 | 13,843 + 8,636 | none |
| 737fd08 | 66 | `--cache on`, eager, both `--beside`: 19 | 923,930 | 13,592 + 8,558 | none |
| 8cba887 | 83 | strained, on six nodes with a tree: 19 | 1,428,844 | 28,331 + 13,910 | none |
| 8cba887 | 94 | both `--beside`, `--cache both`: 19 | 893,795 | 13,435 + 8,703 | **an answer in place of 40001, once in 141** |
| 8cba887 | 66 | `--cache on`, eager, both `--beside`: 19 | 819,168 | 12,938 + 8,173 | none |
| 8cba887 | 84 | `rotting-files` twice, `add-node` | 334,894 | 5,764 + 3,584 | none |
| 8cba887 | 96 | secured, both `--beside`, `--cache both`: 19 | 929,931 | 13,669 + 8,930 | none |
| 25e09c7 | 97 | `--beside schema`: `broken-link` 20 times | 560,480 | 8,377 + 5,146 | none |

Promise 6 has little to spare: without breaking it, cuts aged 4,558 ms in a `partition` (seed 45), 4,441 ms in a `delay` (seed 94), and 4,176 ms
beside a `deaf` node (seed 66 on 8cba887).

**Planted bugs.** Each of the eleven broke the promise that it is listed under, on real nodes. `trust-any-disk` also broke 1, 2, 3 and 5,
conditional writes, rising numbers, real-time `GET` and `age_ms`; `share-held-cut` broke `min_cut` and `refresh=wait_for`; and
`apply-resent-writes` has made a refused write show. The rules on 40001 and on mappings failed as they should on nodes that were broken by hand for one run.

### The longer faults

Each was first dealt to the nodes of c8af770, to see it fail. The load was 10 joins/s and 1,000 writes/s on three nodes, unless the table
says otherwise. Other work shared the machine, so the times are rough.

| fault or rule | seed | what the nodes of c8af770 did |
| --- | --- | --- |
| `slow` | 101 | 6: no cut for all 40 s, so that queries to the other nodes failed |
| `delay-sweep`, 15 s each | 108 | 6, in 9 of 20: at 1.1, 1.2 and 1.3 s no cut was made, with either aim. An assembler at 0.9, 1.6 and 2 s aged cuts 6.1, 9.3 and 5.05 s |
| `slow-assembler` | 101 | 8: writes that did not need it took 807 ms at the median, from 42 |
| `assembler-link` | 101, 107 | 6: as with `slow`, whichever end was excused |
| `broken-link` | 104 | 6: a cut of 8.5 s, in one of two |
| `heavy-loss` | 103 | 6: cuts of 9.6 and 10.4 s |
| `narrow` | 104 | 6, at 4,000 writes/s: writes stalled 28 and 18 s. Nothing at 1,000 or 2,000 (seeds 103 and 107) |
| `stutter` | 105 | 6: cuts of 8.6 and 7.7 s. Stops of 0.9 s broke it in one of two, and stops of 0.5 s did not |
| `stalled-index` | 101 | 3: an HTTP connection went back 14 times. The probes' own did too, in seeds 103, 105 and 108 |
| `recreate-split`, five nodes, 300 writes/s | 102 | 5: 133 of 157 writes acknowledged after the deletion were lost. `GET` answered from the old index |
| `recreate-cut-off`, `recreate-paused` | 101, 104 | queries were answered from the deleted index |
| a field mapped late | 102 | NULL in earlier documents |
| `hungry-query` | 101 | 8: the first statement ended all three nodes, so the other seven have not been seen to end one |

They were dealt again as the fixes came, on the same busy machine. These are single runs, and no whole pass.

| commit | seed | faults | violations |
| --- | --- | --- | --- |
| c64394d | 106 | on five nodes, at 500 writes/s, `--beside schema`: the three `recreate` faults, `stalled-index` | none |
| 7f349c2 | 109 | at 2,000 writes/s: `slow`, `slow-assembler`, `assembler-link`, `heavy-loss`, `narrow`, `stutter`, `hungry-query` | 6 and 8: `hungry-query` ended nodes, before its fix |
| 7f349c2 | 110 | at 4,000 writes/s: `narrow` | 6: writes stalled 22 and 23 s, before its fix |
| 7f349c2 | 111 | for 40 s each: `pause`, `partition`, `deaf`, `mute` | none |
| 2e76379 | 112 | at 4,000 writes/s: `narrow` | none |
| 2e76379 | 113 | `hungry-query`, `stalled-index` | none |

## The known issues at 10d010e9, with the runs that showed them

| bug | | test |
| --- | --- | --- |
| | **Joins are refused** | |
| new | On a node with 290 million documents, the first joins [wait four minutes](../docs/capacity.md) for the join index. A node that restarts there answers its own clients seconds late at first. | none |
| new | Nodes of five or six cores with real-size shards have been [overloaded after a restart](an-eighth-with-replicas.md#still-open), while join indices were built and renumbered. The cause is not established. | none |
| | **Promises 4, 6, 8 and 9** | |
| 42 | On cores so short that nodes pause for a second, a cut beside a node that loses packets has aged 5.5 s. | [lossy_node_stalls_cuts](../repro/open/lossy_node_stalls_cuts.py) |
| 43 | On busy cores a flood of rewrites has been served at 80% of the lasting rate. A flood of bulks was once served at a fifth of it (seed 802 of [`promise_check.py`](promise-runs.md)), and no cause was found. On cold nodes with under a core each, a flood of new connections or of queries can wait 10 s for answers. | [long_flood](../repro/open/long_flood.py), [flood_of_new_connections](../repro/open/flood_of_new_connections.py), seed 230 of `bin/cutline check` |
| 44, 59 | Nodes answer seconds late after a first load, and may after a restart. The compiler does not give way to queries, so near capacity a node that catches up can get some refused. Six cold nodes on eight cores still broke promise 6 170 times in the last whole run of seed 302: they refused queries after a kill, and their cuts aged 3 s while they were healthy. After a restart of all nodes, a fifth of the joins once had no answer in 10 s. | [cold_nodes_refuse_queries](../repro/open/cold_nodes_refuse_queries.py), seed 43 of [`promise_check.py`](../repro/promises.md), seed 302 of `bin/cutline check`, [returning_node_slows_the_others](../repro/open/returning_node_slows_the_others.py), `RecoveryBacklogTest.expectedToFail…` |
| 46 | With two sites more than about 570 ms apart in simulation, or less with jitter, the one without the assembler gets cuts over 1.5 s old. If the metadata's remaining voters are 250 ms apart, an assembler whose machine falls silent may leave cuts over 5 s old. One whose process dies does not. | `DistantSitesTest.expectedToFail…` |
| 49 | 1,000 processes never opened an index of 480 groups. Four causes are fixed. [256 machines](256-nodes.md) open it in 17 s, and 1,000 [simulated nodes](thousand-simulated.md) in half a minute, but 1,000 real ones have not been run again. | [many_nodes_never_open_index](../repro/open/many_nodes_never_open_index.py) |
| new | [18 cold nodes on six cores](starved-nodes.md) get cuts up to 30 s old in their first half minute of load, and a kill then stalls writes for 10 s. On three cores, floods miss promise 9 narrowly. | seeds 10118 and 10104 of [`promise_check.py`](promise-runs.md) |
| new | Promise 4 is missed on busy cores: the p99 of `age_ms` has been 1.9 s while leads were [handed back](bugs/leads-handed-back.md) to a cold node, and 3.4 s with five nodes saturating four cores. On cores shared with other work, a pause has stalled five nodes' writes for 18 s. | `HandOverTest.expectedToFail…`, seeds 22, 404, 502 and 11105 of [`promise_check.py`](../repro/promises.md) |

## The sum of the checks at 10d010e9

**No run found a lost write, a wrong answer or a torn cut.** The nodes were processes on one machine, and shared three to six cores with their clients. Faults on three and five nodes were last dealt to commits ec4601f3 to 0eba7bc7, and the floods, the stories and 18 nodes to fb17be11 and its neighbours.
[`promise_check.py`](../repro/README.md) made most of the runs, and really loses packets and unsynced writes. The join index was forced on, off and at random.
The ids are those of [the whole list](../repro/promises.md). [The journal](promise-runs.md) has each run.

| promise | result |
| --- | --- |
| **P4, P6, Q9, O18, O20** | **Broken on 18 nodes with six cores,** by cuts of 30 s and refused queries, and once O3. On three and five nodes they held, but for three runs on saturated cores, where writes stalled for up to 18 s |
| **P9** | **Missed narrowly** on three cores: 4.1 s to an answer at p99 in a flood of queries, and just under 70% of the capacity in one of two floods of bulks |
| O3 | One index needed an operator, having lost one disk and being younger than another's copy |
| B1 to B4, P1 to P3, P5, P7, P8, W1 to W11, W13, W15, W17, W18, Q1 to Q8, Q10 to Q16, Q20 to Q25, M1 to M3, M6, M9, O1, O4, O7 to O10, O14 to O17, O19, O25 (format 4), O11 to O13, O29 to O32, N1, N2, N4, S1 to S8 | Held, some in only one fault or story |
| The rest | Not checked |

## What c8af770 did

| script | what c8af770 does |
| --- | --- |
| `split_and_recreate` | Two cut-off nodes acknowledge writes to a deleted index for 40 s and more, and those are lost |
| `deleted_index_cut_off` | One cut-off node answers from a deleted index until `max_staleness` |
| `query_of_death`, `one_wide_row`, `big_documents 1g 1200 1000` | One SELECT, or a backup, ends every node with OutOfMemoryError |
| `slow_node 1100` | No cut is made while one node is 1.1 s slow, and from 30 s on queries to the others fail |
| `broken_link` | The same, while one link is broken between the assembler and a leader |
| `stutter` | Cuts pass 5 s |
| `backwards_http` | On one HTTP connection a row is seen, and then is not |
| `overload bulks` | At three times capacity an eighth as many bulks are answered in time, with hardly a 429 |
| `stalled_readers`, `stalled_writers` | Some 25 idle cursors fill a node's query memory; uploads that trickle hold its memory for requests |
