# One document closed its index for good

Found by a model's independent test of storage, at fd08bf64.

**How it showed.** `repro/fixed/one_document_closes_its_index_for_good.py`: a whole number of 310 digits, in a field with a `scaling_factor`
of 1e-300, failed all three replicas at every opening.

**Cause.** The field's bound was infinite, so infinity reached `new BigDecimal`. Documents are parsed after they are logged, and only our own
exceptions became refusals. Any other stopped the log at that entry.

**Fix.** The number is refused. `EntryApplier` also turns any exception of parsing or patching into that document's failure. Those steps
come before any change.

**No wire level.** Only entries that no earlier build could get past have a new result. Requiring every number to be finite was considered and dropped:
by reading, such a field takes `1e999`, and a replay must not refuse what was acknowledged.

**Tests.** `DocumentParserTest.aNumberBeyondAnyDoubleIsRefusedWhateverTheScalingFactor`. `EntryApplierTest` checks the guard by itself, since no
other document is known to reach it.

**Cost.** Not measured. During an upgrade, a replica of the earlier build still stops at such an entry until it is upgraded.
