# The first rollover of an alias ended Kafka Connect's sink

Found by a model's independent test of the connectors. The code is in fd08bf64 too.

**How it showed.** Aiven's sink puts a mapping through its alias. Once that had two indices, it got 400 for good (`repro/fixed/rollover_ends_the_kafka_sink.py`).

**The cause.** Descriptions and mappings wanted an alias of one index.

**The fix.** A description lists every index of the alias. A mapping is checked against them all, and then put on each. If a later one fails, the answer is 503 and says how far it got.
The tools still refuse such an alias, as do changes of settings.

**The test.** `OpenSearchConventionsTest.aMappingGoesToEveryIndex…`.

**The cost.** A description through an alias asks the metadata's leader twice. It was not timed.
