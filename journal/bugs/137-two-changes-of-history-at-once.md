# Two changes of history at once ended or split the cluster

**Found by** a model's independent test of the cluster.

**How it showed.** After `rejoin` on every node, as health advised, the sides swapped and neither had a leader. Two overrides at once split two survivors.

**Cause.** A node vouched for a history that it had left, and nothing kept two commands apart. Health advised both sides to move.

**Fix.** At the `Turnstile` a node says that it is changing, and then asks the others. `rejoin` gets 409 if one of them is, and an override waits for its turn. One answer of health advises one side.

**Test.** `LastCopyTest`, `rejoin_on_both_sides_ends_cluster.py` and `two_metadata_overrides_split_the_survivors.py`.

**Cost.** Either command takes up to a second longer.

**Left.** A node of an earlier build, or one that takes over a second to answer, does not object.
