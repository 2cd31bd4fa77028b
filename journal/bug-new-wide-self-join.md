# A join of many tables on many computed keys ends its node

**How it showed.** `wide_self_join_ends_node.py`. A join of 60 copies of an index of 100,000 rows, on 3,600 computed equalities, ends a node with `OutOfMemoryError`, at 512 MB and
at 2 GB. It did so before the other fixes too.

**The cause** is not known. At 2 GB the heap held 1.1 GB of `long[]`, so columns of keys are probably held without a charge.

**It is not fixed.** The script is expected to fail.
