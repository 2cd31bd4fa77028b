# An old named cut was said to be 1 ms old

Found by a model's independent check of the promises. The code is in fd08bf64 too.

**How it showed.** With wrong wall clocks, 255 of 3,681 answers had too small an `age_ms`. All were at named cuts, and their rows were right (`repro/fixed/named_cut_looks_fresh.py`).

**The cause.** The age was the answering node's wall clock less that of the node which named the cut.

**The fix.** It is now at least the time since the node last asked the metadata's leader and was not told of the cut. That goes by the monotonic clock, as its peers correct it.
A model's review showed two gaps in that. So a node that starts now asks the metadata's voters for those times, and a cut records how old it was when it was listed (wire level 8).

**The test.** `LateChangesTest.aNamedCutIsAtLeastAsOld…` and `aNodeThatStartsLater…`. The age at listing has none. It costs nothing that was measured. The age may be too high by the length of a poll, or of a time out of touch.

**A stop of every node.** The monotonic clock outlasts a process. So each node notes its times in the file `sightings`, within a second, and its next process takes them over in the same boot, on Linux.
The tests are `LateChangesTest.aRestartedNodeKeeps…` and the script with `restart`.

**What was left.** Wall clocks still counted for the time before a node's reboot or its upgrade to this build, until a voter that knows better has answered, and below level 8 (`repro/fixed/named_cut_looks_fresh.py reboot`).
Two runs that differ only in the length of a stop of every machine, with the wall clocks set to agree, look the same to all. So the only safe age would be a constant of many years, for every named cut after every such stop.
That would keep the letter of the promise, and make the age useless wherever clocks are right. It was not built.

**The rest: say that it is unknown.** That argument assumes that the answer has a number. Now `age_ms` is `null` unless some monotonic clock reaches back to before the cut was listed. A node used to count from when it first saw the cut,
and to pass that on to its peers as if it were proof. It now has no reading for a cut that was in its first state, until a voter or its own file gives one. A cut with no age at listing, as one found again after a loss of the metadata, has none either.
`named_cut_looks_fresh.py reboot` failed before, and `LateChangesTest.aRestartedNodeKeeps…` now asks for no age after another boot.

At first a reading that 09c368c4 had noted or sent was still believed, so that named cuts would keep their ages through the upgrade. But that build may count only from when it first saw the cut.
Its readings are now passed over, and such cuts have no age. The two tests of `LateChangesTest` each have a case for it.
