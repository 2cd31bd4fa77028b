# K57: health was red for a moment while groups moved

Found in [a run at the real size](../the-whole.md), in one sample of 58.

**How it showed.** `hand_over_makes_health_red.py` drains four nodes in turn. Of 2,152 answers 67 were red, with "no leader".

**Cause.** A survey asks each node once. Between a leader's vote and its heir's first confirmation, no replica says that it leads.

**Fix.** If a group has no leader but most of its voters run, health surveys again, for at most 2 s (`Interregnum`). It reports the last survey as it is, so it names no leader that it has not seen. The overrides' surveys are unchanged.

**Tests.** `InterregnumTest`. The script had no red answer among 2,380.

**Cost.** Health takes up to 2 s longer during an election, also beyond the `timeout` of a wait. A group that has lost its majority is reported at once.
