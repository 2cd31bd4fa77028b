# Busy nodes kept losing their way round a broken link

Found by the developers, in their own tests and reviews.

**How it showed.** In `bin/cutline check --seed 512 --nodes 6` on five cores, with the link between the assembler and a leader broken, a cut aged 8.3 s and three queries failed (promise 6). Both ends took a detour and dropped it again several times a second.

**Cause.** A link is judged by its last eight pings, and one that is still out counts with its age. But new pings push the old ones out before they time out. So a link that stood still looked only 0.4 to 0.6 s slow, for however long.
A way round had to be four times as fast as that, both legs together, which between busy nodes it often was not. The same hid a long stall of [a lossy leader](42-lossy-node.md) from busy followers.

**Fix.** While none of the eight has been answered, the link counts as slow as its silence is long (`RoundTrips`).

**Test.** `DetoursTest.theWayRoundIsFoundAndKept…`, in simulated time. Without the fix its first call fails.

That fault was then dealt again, alone, with the same seed and load. The oldest cut was 3.0 s and no query failed. The two ends changed their ways 4 times, where they had 138 times. The machine's other load may have differed.

**Cost.** None in messages or formats. A leader that has answered no ping of two followers for 1.6 s now lags for them on busy cores too.

**Left.** The way round is taken once the silence is four times its round trip, so very busy nodes find it later.
