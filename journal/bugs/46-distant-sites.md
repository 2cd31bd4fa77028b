# Bug 46: two distant sites got no cuts

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/far_assembler_gets_no_cuts.py`. With two sites 500 ms apart, there and back, an index that was written to got no cut at all. Its queries failed after 30 s, and health was green (promise 4).

**Cause.** A bracket is at least a round trip to the assembler wide, and a leader that is written to without pause can vouch for none that is wider than its hold. The hold was capped at 200 ms plus five of the
group's own round trips, so that a slow assembler could not slow every write until it was replaced. But a distant assembler is never replaced, and a group whose copies are close together refused it for good.

**Fix.** Each replica notes how wide its brackets are (`BracketWidths`). The cap rises by a width that none has been under for 2 s, by when an assembler that is merely slow has gone. Followers note it too,
so a new leader starts with the hold that it needs. What a leader vouches for is unchanged, and never rested on the hold.

**Test.** `DistantSitesTest`, for 250 to 1,000 ms, which also judges every cut against true time. It failed without the fix. The script now says `ok`, with cuts of 1.2 to 1.5 s on busy cores.

`SlowNodeTest.aSlowAssemblerHoldsUpNoWriteForLong` demanded the bug. It staged a slow assembler that cannot be replaced, and allowed no write 250 ms in 10 s, so there could be no cuts. It now keeps that limit and that time for
a slow assembler that is replaced. The old staging keeps the limit for 2 s, and must then give cuts, and writes within 250 ms more than the delay.

**Cost.** At the site without the assembler, each write and each `GET` of a new write waits for up to the round trip plus 200 ms, and never over 2 s. Nothing can vouch for an instant with much less. The same goes for
a slow assembler that has nobody to replace it. No format or protocol changed.

**The far site's cuts were still too old.** With a round trip of *R*, they took 3*R* + 250 ms: one for a probe after the instant, one for the question, half for the publication, and half since the reading that dates a cut
must be back before its instant. Now the first two overlap. A node that is over 150 ms away is asked at once about a forecast of its bracket, from the probes before the instant. The answer counts only when the true bracket
turns out to lie within that forecast, and otherwise the node is asked again, as before (`Inquiry`). So a cut rests on the same proof, and takes 2*R* + 350 ms.

In simulation at 500 ms, the oldest went from 1,752 to 1,352 ms. With a mean jitter of 5 ms on every message the p99 is 1,459 ms, and with 10 ms it is 1,530, where it was 1,959. `DistantSitesTest.bothSitesCutsAreFresh…` failed before,
and `noCutIsTornWhenAFarClockJumps` fails if forecasts are trusted. The script says `ok`, but on two saturated cores, so no real nodes have shown the gain.
It costs up to 5% more questions, and holds that are longer by 20 ms and the jitter, within the cap. A lone shard on a node 2 to 3.7 s late is now [waited for](41-slow-lone-shard.md), as one under 2 s late was. No message changed.

**Left.** Beyond about 570 ms the far site misses promise 4 (`DistantSitesTest.expectedToFail…`). No design can keep it at every distance. An answer must hold what the other site acknowledged `age_ms` ago, and with
clocks that say nothing of each other a node can know that only of a time before it sent a message that has been answered. So `age_ms` is at least *R*. Between 570 and 1,500 ms a fix would need another way to assemble cuts.
A quorum that spans sites, as with three of them, adds its round trips too.
When the distance appears while the assembler stays, or it moves to the other site with no election timeout, cuts stop for those 2 s and some more round trips. A bracket of over 2 s is still refused by a busy group.

**Attacked.** Someone else asked whether one slow node can now hold up the writes of sound ones. In simulation it could not. An assembler that was 60 to 3,000 ms slow was tried, and one that was slow to each set of its peers,
in either direction or both: no write took 250 ms. It is replaced, or its brackets go round the slow links. On five processes, with the assembler 300 to 1,500 ms slow, the slowest write to a shard led elsewhere took 0.41 s.

The old test was wrong. It had faults at two nodes, which promise 6 does not cover, and its limit could be kept only by giving no cuts for as long as they lasted. The longer hold is a real cost there, and where the
metadata has too few voters for a takeover. The replacement now keeps the old limit for delays up to 3 s, in both shapes of cluster, and for each set of slow links, and demands cuts as well. The old staging keeps it at 60 ms too.
At its other delays writes took 202 ms more than the delay at most, so the limit has the slack that the old one had.

**That test was reviewed** by someone who had written neither version. For one faulty node it is as strict as the first, over more cases. With the cap on the hold taken out, 11 of its 13 cases fail. Its stories gave the same
times to the nanosecond in four processes. The staging with two faults is looser after its first 2 s, at 300 ms and more, and must be: a hold under 250 ms gives no cut there.

**The forecast was attacked** by someone who had not written it, and held. A leader's three checks (it led before the bracket, the bracket is past, nothing more was revealed in it) and its confirmation by a quorum need only that the bracket
holds the instant. They do not care when or why it was asked, so neither a change of leader nor a pause between question and proof matters. A relay's answers pass its parent's test as well as its own.

- In 3,000 simulated stories of two sites, 600 of them through relays, no cut of 63,128 was torn, backwards or too stale. They had unequal and changing delays, jumps and changes of rate of a clock, elections, pauses, crashes and reordering.
  With forecasts trusted, 8 of 300 tore a cut.
- Six processes, up to 500 ms apart, with shifting delays, pauses, links that were held and released, and a killed assembler, gave 2,775 answers from 1,096 cuts beside 3,469 writes. None was torn or backwards, or broke `age_ms` or `latest`.
  At 500 ms the median age was 1,289 ms in that run and 1,893 in another, on two saturated cores. After the assembler's death, with the sites 300 ms apart, the oldest cut was 5.8 s old.
- `promise_check.py --seed 46`, on three nodes with four `slow` faults of 170 to 500 ms, found no promise broken.
- `DistantSitesTest` and 375 of those stories did not notice when the test that the forecast contains the true bracket was taken out. `InquiryTest` now holds each answer that counts against the true clock, and fails without that test.

## Losing the assembler

**How it showed.** Those cuts of 5.8 s, and 5.6 s in another run, break promise 6. In simulation, with the sites 300 ms apart and an election of 2 s, the oldest cut was 4.2 to 4.4 s old if the next assembler was at the same site,
and 6.7 to 7.1 s if it was at the other.

**Cause.** The leaders beside the old assembler had short holds. They took the new one for a slow one that would soon be replaced, and refused its brackets until those had been wide for 2 s.

**Fix.** A replica that was asked nothing for a second longer than the next bracket is wide takes it that there was an election, and forgets the earlier widths. An assembler that merely turns slow leaves no such silence.
And the hold goes at once to what a lasting width needs, where it doubled at each refusal. Only the hold's length changes, on which no cut's truth rests. That case now gives 4.5 to 5.2 s.

**Test.** `DistantSitesTest.cutsResumeInTime…`, at 250 ms, gave 5.9 to 6.5 s without the fix. On real processes, `repro/fixed/next_assembler_is_far.py` has a busy leader that is far from the next assembler. At 500 ms its oldest cut
went from 8.3 s, on bcb5404, to 4.1 and 4.5 s. It is kept at 300 ms, where it went from 5.8 to 3.4 s, which leaves room for busy cores.

**Attacked.** In 108 stories the assembler was slow in either direction or both, paused or stuttering, by 300 to 2,500 ms, and no write took over 207 ms. Someone who had not written the fix ran 77 more, with and without it, also with lost packets
and with a pause or a broken link that ended in slowness. One differed: an assembler that was cut off for 760 ms, and came back 400 ms slow, held a write for 602 ms instead of 207.
On four processes the assembler was then cut off or paused 17 times, for 0.6 to 1.3 s, and came back up to 1.8 s slow. It was replaced each time, and no write to another node took over 0.3 s, as on bcb5404. In those and two pauses of it
between sites, none of 1,002 cuts was torn, beside 23,242 writes. The test keeps the seeds, the distance and the limit of the expected failure that it replaced, and fails for all three seeds without the fix.

**Cost.** If the assembler is slow after such a silence, writes wait for its round trip, up to 2 s, at once and until it is replaced. Before, they waited 200 ms for the first 2 s. No format or protocol changed.

**Left.** Promise 6 is still missed where the remaining voters are far from each other. In simulation 300 ms is on the edge, and 500 ms fails (`DistantSitesTest.expectedToFailTheyDoSo…`). Real elections are slower than the three round trips
that it allows them. On three processes, one of them 250 ms away, fifteen deaths of the assembler left cuts of 5.1 to 6.5 s (`next_assembler_is_far.py quorum`). The near voter won thirteen of those, so no hold had a part in them. Two were traced:

| time | spent on | what could be saved |
| --- | --- | --- |
| 0.4 to 0.5 s | the age of the last cut | |
| 3.4 s | the timeout and the election. By reading, a new leader's first entry takes four round trips: its follower refuses the first append, and `Replicator` then probes from one entry too far | a round trip |
| 1.4 to 1.5 s | the first cut to reach the far node. The very first cannot be dated there, as no reading came back before its instant. The second waits for it, and each takes up to two round trips to log | two or three round trips, if voters probed clocks before they lead |

Neither saving was tried. Together they might reach 250 ms, but an election across sites takes more than 5 s at some distance in any design.

## Another attempt (K52, open)

These are the oldest cuts in simulation, in seconds, over three seeds for the deaths and one for the last column. Each row has the changes above it.

| | assembler dies, 250 ms | 300 ms | 400 ms | 500 ms | healthy, 1 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| as `DistantSitesTest` stages it | 4.2 | 4.6 | 5.8 | 6.5 | 2.35 |
| voters probe clocks before they lead, as real ones do by now. The test lists no voters, so it lacks that | 3.9 | 4.3 | 5.0 | 5.8 | 2.35 |
| a cut is logged without waiting for the last | 3.9 | 4.3 | 5.0 | 5.8 | 2.35 |
| a round at every beat, asked after 50 ms and not 150 | 3.6 | 3.9 | 4.6 | 5.4 | 2.20 |

Neither case passes, and the last row doubles the work of cuts in every cluster, so nothing was kept. With no wait at all before the question, cuts stopped.

What is left is round trips. At 500 ms the election takes 2.7 s, and the far site's last cut is up to 1.35 s old as it begins. That leaves under a second, and a probe after the instant and the log entry take 500 ms each.
At 1 s, no single assembler can keep promise 4. The reading that dates a cut leaves the far site half a round trip before the instant. That site's word on the instant takes another half, and the publication a third: 1.5 s with no work at all.
