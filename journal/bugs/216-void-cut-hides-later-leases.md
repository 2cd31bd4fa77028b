# A transaction from before an accepted loss cost later ones their cut

Found by a model's independent test of joins and cuts.

**How it showed.** After `accept-data-loss`, a new transaction failed within 65 s with "no longer has the cut", while an older one was open on its node (`old_transaction_hides_later_leases.py`).

**The cause.** A node leased each index's numbers from its oldest held cut, even those of a void epoch, for which replicas keep nothing.

**The fix.** It leases the oldest numbers of the latest epoch.

**The test.** `CutRetentionTest.aCutThatAnAcceptedLossHasVoidedHidesNoLaterLease`.

**The cost.** None.
