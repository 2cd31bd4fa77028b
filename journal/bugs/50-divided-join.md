# The index out of bounds in a divided join

Found by the outside check of f5f98ea.

**How it showed.** [`StrainedTest`'s first run](../protocol-review.md) had one such failure. It was gone after 6695ab8, and nobody knew why.

**Traced.** That test, put on the commit before 6695ab8, failed in both of two runs. In the first it was one of 250 random joins: "Index 31 out of bounds for length 31". The stack trace is not in the join. A share was writing its
report, and `Explanation` looked up the name of a column that its list lacked, while it described the query's tables.

**Cause,** by reading from that trace. A share was given all the tables of the whole query, and the same scan objects. Reports know scans by identity, so the table in which the divided join lay was described with
the share's own steps, which give other columns. A later table then asked for one that was not there. No row was wrong.

**Fix.** Nothing new. 6695ab8 removed both conditions, and `PartitionedJoin` still gives a task only the tables that it joins, and scans of its own. `StrainedTest` is the test.
