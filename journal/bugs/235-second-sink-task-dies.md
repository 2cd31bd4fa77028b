# Kafka Connect's sink died on a new topic, if it had several tasks

Found by a model's independent test of the connectors: 10 of 18 tasks of Aiven's sink ended. The code is in fd08bf64 too.

**How it showed.** Each task creates the index. The losers are told at once that it exists, write, and get 503, which the sink does not retry (`repro/fixed/second_sink_task_dies_on_a_new_index.py`).

**The cause.** A write waited for a new index's leaders only if a template matched it.

**The fix.** It waits whoever is creating the index, also through an alias.

**The test.** `OpenSearchConventionsTest.whoeverLosesTheRace…`.

**The cost.** A write to an index that cannot open fails after 20 s, and not at once. The rest of its bulk waits with it, as it did under a template.
