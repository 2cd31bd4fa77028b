# A second run still listed later indices through `cutline.cuts`

Found by a model's independent test of the fix of [273](273-second-run-reads-a-later-catalog.md), with that table in the same script.

**The cause.** That fix covered only the tables of the schema.

**The fix.** It covers every table of the catalog.

**The test.** `repro/guards/second_run_reads_a_later_catalog.py cuts`.

**What is no bug.** Rows that change without the metadata, such as the ages of cuts, are those of the second run's time. That run takes over only if it repeats the rows that were sent, so the answer is wholly its own.
