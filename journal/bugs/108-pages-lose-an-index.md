# Pages at one cut lost the hits of an index

**How it showed.** Two independent tests by a model found it (`repro/fixed/pages_lose_a_deleted_index.py`, `repro/fixed/pages_and_buckets_lose_hits.py`). An index of `logs-*` was deleted between two pages, which then gave 25 of 40 hits with 200. So did a change of an alias that a pattern matched or took away.

**Cause.** A search compared the present state with itself. A state shows no trace of a name that is gone.

**Fix.** Each node notes in `FormerNames` what an index was called before it was deleted or its aliases changed. If that gives a search other indices, or other values of `_index`, it takes a newer cut, or gets 409 at one that it asked for.
Keeping this record in the replicated state was considered and not built: it changes what log entries do, and would not work during an upgrade.

Two other causes had the same symptom. A sort went by the first index's kind of date, and now shows nanoseconds if any index has them. Buckets were looked up by `BigDecimal.equals`, to which 0 is not 0.00, and now by a normal form.

**Tests.** `TargetsTest.namesHoldAtACut…` and `MixedTypesSearchTest`. Both scripts say `ok`.

**Cost.** A node keeps up to 50,000 names. It errs towards 409: for a pattern at a cut from before it started, or if it heard of a change only together with a version later than the cut's.
