# Bug 54: one relay's fault stopped cuts for as long as it lasted

Found by the outside check of f5f98ea.

**How it showed.** `relay_cut_off_from_its_branch_stops_cuts.py`: among 18 nodes a relay kept only its link to the assembler, and SQL failed on all 17 others.
`dead_relay_in_far_zone_is_never_replaced.py`: among 31, a relay 50 ms away was killed, and no deputy took its place.

**Cause.** A relay was judged by its own answer alone. And it was compared only with its siblings, so in a far zone the head and all its deputies
were always late, and with none fit the head was kept, dead or not.

**Fix.** A relay's clock reading now says how long its quickest child takes to answer. If that is over 150 ms, and four round trips to the relay, for five readings in a row,
it is passed over for 5 s. It is tried again beside its deputy, so a lasting fault costs cuts nothing more. Where none is fit, the head and its deputies are compared with one another.

A sibling: for `refresh=wait_for`, a relay that reached none of its nodes said that they had the cut. It now leaves them to its parent.

**Test.** `BadRelayTest`: every kind of case in it failed before. Both scripts say `ok`, with oldest cuts of 0.6 and 1.8 s.

**Cost.** One added field, which older nodes skip. A writer that waits for a refresh waits 3 s, not 1.5, if a whole branch is silent and not yet listed as down.

**What is left.** A relay that reaches half of its children, or all but five, keeps its branch, and reaches the others by detours.

**Attacked.** Someone who had not written the fix let a relay reach just one child. The oldest cut grew with the cluster: 1.7 s among 18 simulated nodes, 4 s among 256, and the promised 5 s were missed among 1,000.
A relay now also counts as cut off when most of its children, and more than five, are silent. That gave 2 s among 1,000, and 2.6 s where it reached six of ten. `BadRelayTest.soDoesOneThatReachesOne…` failed before.
A sound relay most of whose branch has died is now passed over too. The oldest cut was then 1.8 s among 256.

Before that change, 120 seeds of the fault simulation on 18 and 20 nodes, with relays cut off or slowed towards their branches, tore no cut and left no node without one. With every node pausing at random for up to 0.9 s, cuts on 18 nodes were at most 3.4 s old, against 2.9 s on 16, which have no relays.
