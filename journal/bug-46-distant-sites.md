# Bug 46: two distant sites got no cuts

**How it showed.** `repro/far_assembler_gets_no_cuts.py`. With two sites 500 ms apart, there and back, an index that was written to got no cut at all. Its queries failed after 30 s, and health was green (promise 4).

**Cause.** A bracket is at least a round trip to the assembler wide, and a leader that is written to without pause can vouch for none that is wider than its hold. The hold was capped at 200 ms plus five of the
group's own round trips, so that a slow assembler could not slow every write until it was replaced. But a distant assembler is never replaced, and a group whose copies are close together refused it for good.

**Fix.** Each replica notes how wide its brackets are (`BracketWidths`). The cap rises by a width that none has been under for 2 s, by when an assembler that is merely slow has gone. Followers note it too,
so a new leader starts with the hold that it needs. What a leader vouches for is unchanged, and never rested on the hold.

**Test.** `DistantSitesTest`, for 250 to 1,000 ms, which also judges every cut against true time. It failed without the fix. The script now says `ok`, with cuts of 1.2 to 1.5 s on busy cores.

`SlowNodeTest.aSlowAssemblerHoldsUpNoWriteForLong` demanded the bug. It staged a slow assembler that cannot be replaced, and allowed no write 250 ms in 10 s, so there could be no cuts. It now keeps that limit and that time for
a slow assembler that is replaced. The old staging keeps the limit for 2 s, and must then give cuts, and writes within 250 ms more than the delay.

**Cost.** At the site without the assembler, each write and each `GET` of a new write waits for up to the round trip plus 200 ms, and never over 2 s. Nothing can vouch for an instant with much less. The same goes for
a slow assembler that has nobody to replace it. No format or protocol changed.

**Left.** At 500 ms the assembler's site gets cuts under 1.5 s old, and the other site does not, as probing, asking, publishing and dating take three round trips. `DistantSitesTest.expectedToFailTheFarSitesCutsAreFresh` shows that.
When the distance first appears, as when the assembler moves to the other site, cuts stop for those 2 s and some more round trips. A bracket of over 2 s is still refused by a busy group.

**Attacked.** Someone else asked whether one slow node can now hold up the writes of sound ones. In simulation it could not. An assembler that was 60 to 3,000 ms slow was tried, and one that was slow to each set of its peers,
in either direction or both: no write took 250 ms. It is replaced, or its brackets go round the slow links. On five processes, with the assembler 300 to 1,500 ms slow, the slowest write to a shard led elsewhere took 0.41 s.

The old test was wrong. It had faults at two nodes, which promise 6 does not cover, and its limit could be kept only by giving no cuts for as long as they lasted. The longer hold is a real cost there, and where the
metadata has too few voters for a takeover. The replacement now keeps the old limit for delays up to 3 s, in both shapes of cluster, and for each set of slow links, and demands cuts as well. The old staging keeps it at 60 ms too.
At its other delays writes took 202 ms more than the delay at most, so the limit has the slack that the old one had.
