# Witnesses forgot what old disks then lost (367, 368)

**Found by** a model's independent test of [the first witnesses](../witnesses.md), with real volumes (`witness_forgets_what_old_disks_lose.py`).

**How it showed.** Health was green, and acknowledged writes were gone. In 367 two of the metadata's voters were rolled back together with only replicas. In 368 the sender was cut off, stopped cleanly and started again.

**Cause.** A witness dropped an entry once the metadata had stored it, and held the others only in memory. The design had taken the metadata for a safe place, and half a second for the longest wait.

**Fix.** A witness keeps its entries, and tells them to each new leadership of the metadata. `KeptTestimony` writes them to disk twice a second, and at a stop.

**Test.** The script failed before. `WitnessSimulationTest` has the story `FORGETFUL`, and `KeptTestimonyTest` the restart.
