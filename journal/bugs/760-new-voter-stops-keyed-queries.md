# A change of the metadata's voters stopped keyed queries (760)

Found by a model's independent test of floods and faults, with `new_voter_stops_keyed_queries.py`.

**How it showed.** When a dead or drained voter was replaced, statements with a new cut key waited a whole window. After two changes they failed. Voters that restarted in turn did the same.

**The cause.** Every keeper waited out a window whenever its fellows changed, since it might have missed a vote.

**The fix.** It [takes over the votes](../cut-keys.md#keepers-that-change) instead, which takes a few hundred milliseconds.

**The test.** `CutKeysTest.keysKeepTheirCutsAndNewOnesAreServed…`, and the script.

**The cost.** Each voter calls each other one four times a second. Keepers still wait before `finish-upgrade`, and in the 25 s after most of them have started together.
