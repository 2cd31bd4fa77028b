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
