# Refusing a new index with thousands of aliases took quadratic time

Found by a model's test of each endpoint at its limits.

**How it showed.** In `repro/fixed/largest_requests.py`, six requests of 159 KB, each for an index with 12,000 aliases, took 46 s together to get 400.

**Cause.** Each alias was added to a copy of those before it, and only then were they counted. Such a request needs the right to create the index.

**Fix.** They are counted first.

**Test.** `RepetitionTest.aNewIndexsAliasesAreCountedBeforeAnyIsAdded`.

**Cost.** A new template with over 1,000 aliases is refused. It could never create an index.
