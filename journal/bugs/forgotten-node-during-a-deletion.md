# A newcomer ended a deletion for a forgotten node of its name

**Found by** a model's reading of the code, and staged only in simulation. Two of a group's voters were cut off, their index was deleted, and one was forgotten and replaced. The deletion ended while both could still acknowledge writes.

**Cause.** A node whose name was not listed counted as having no predecessor, so its word that it had no replica open stood for both.

**Fix.** It is listed as supplanting if another process of its name may still have a lease.

**Test.** `IncarnationTest.aNewcomerDoesNotEndADeletion…`.

**Cost.** Such a deletion takes its full 63 s.
