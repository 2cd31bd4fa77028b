# One voter's slow clock made keyed queries fail (1200)

Found by a model's independent test of [723](723-clock-jump-gives-a-key-two-cuts.md)'s fix, which brought most of it in (`one_slow_clock_fails_keyed_queries.py`).

**How it showed.** One node of three kept being suspended for 0.7 s, with its clocks. On the others, over 40% of keyed queries failed, since their cut was over 30 s old.

**The cause.** Every keeper went by the slowest clock, without a bound. And, as before that fix, the slow keeper went on showing its vote, which the others took up again.

**The fix.** A window ends at the latest when its overtime would, by each keeper's own clock. A keeper takes up no other's vote for a window that it has seen run out, and a statement then proposes its own cut.

**The test.** `CutKeysTest.oneKeepersSlowClock…`. The test of fast clocks now deals only gains within the overtime, and a case that is expected to fail has greater ones. No keeper can tell those from this fault.

**The cost.** That part of 723 stays open.
