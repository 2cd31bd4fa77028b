# A jump of two keepers' clocks gave a key two cuts (723)

Found by a model's independent record of clients, with `clock_jumps_give_a_key_two_cuts.py`.

**How it showed.** With a window of 8 s, the clocks of two voters of three jumped by 9 s. Within 1.2 s of a load's first panel, its other panels read another cut.

**The cause.** A keeper closed a window by its own clock, and then voted for the next cut that was proposed.

**The fix.** A keeper casts no other vote until the window has passed on its `AwakeClock`, which leaves leaps out. A new keeper's wait goes by that clock too.
Timing the whole window so would have been wrong: a keeper that wakes from a pause would show its old vote, and the others would take it up. So a window that only a leap has closed is in doubt.
Its vote is not shown, the keeper says that it cannot vote on that key, and it accepts only the same cut again.

**Tests.** `CutKeysTest.noJumpOfTheKeepersClocks…`, and `aKeeperThatWakes…` for the wrong design.

**The cost.** If most keepers were paused together, a key that was open then waits out the rest of its window.

**The rest.** A clock that ran fast, or jumped by under a second, still shortened a window. A vote now binds until every keeper that answers has shown by its own clock that the window has passed (`SlowestClock`).
The median would not do: two fast clocks beside a right one look like two right ones beside a slow one. So a keeper whose clock runs slow lengthens windows, but [only as far as a busy key may](1200-one-slow-clock-fails-keyed-queries.md). A window also ends up to 0.25 s late.
`whileOneKeepersClockIsRight…` tests it.

**Left.** Most keepers' clocks may gain more than a window's overtime: twice its length, 10 s at most, and 3 s for the longest (`expectedToFailNorDoTwo…`). And if every keeper in reach runs fast, they see just what they would if more time had passed (`expectedToFailNorIfAllRunFastTogether`). Until `finish-upgrade` each goes by its own clock.
