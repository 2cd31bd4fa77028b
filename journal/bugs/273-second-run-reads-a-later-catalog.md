# A cursor's second run listed a later catalog

Found by a model's independent test of the last fix of K59, which let a second run take over after rows were sent.

**How it showed.** Between two fetches one index was deleted and another made. The cursor listed only the new one (`repro/guards/second_run_reads_a_later_catalog.py`).

**The cause.** The catalog's rows are part of a plan, and the second run was planned from the state of its own time.

**The fix.** A statement that reads the catalog gets no second run once the metadata has changed. To keep the first state with the plan was not chosen, since each prepared statement could then hold one of its own, uncharged.

**The test.** The script, which CI runs.

**The cost.** Such a statement then fails with its subquery's error, as in fd08bf64.
