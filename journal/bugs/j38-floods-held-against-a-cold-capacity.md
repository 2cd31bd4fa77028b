# The floods of `promise_check.py` were held against a cold capacity (J38)

**Who found it.** A model's review of the checks, at 5ab525a0. It is a fault of a test, and not of the product.

**How it showed.** Floods were served at up to 3.5 times the capacity that had been measured, so the test of their rate could hardly fail.

**The cause.** Nodes get faster as they warm up, and the capacity was measured only before the flood.

**The fix.** As in `lib/capacity.py`, it is measured again afterwards. If that or the flood shows 15% more, the flood is repeated at the higher rate, up to three times in all. Every flood must pass as before, and the last also against the later capacity.

**Test.** One mixed flood ran to its end, on three cores that were so crowded that cuts aged 4.4 s before it. Its verdict says nothing of the product: 8 of 22 bulks a second were served, and 305 of 2,515 timed out. The repetition has not been run.

**The cost.** Each flood takes 25 s more, and about 90 s for each repetition.
