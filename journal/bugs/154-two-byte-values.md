# All values of two bytes had one hash

Found by a model's independent test of fd08bf64.

**How it showed.** `small_numerics_all_collide.py`: joins of prices took quadratic time.

**The cause.** A secret factor of `SeededHash` equalled the hash of the length 2, and cancelled it.

**The fix.** The secrets come from numbers that no length equals. -1 was tried first, and gave a secret of 0 under the tests’ seed of 1.

**The test.** `SeededHashTest`.

**The cost, and what is left.** No format changed. Nothing is known to be left.
