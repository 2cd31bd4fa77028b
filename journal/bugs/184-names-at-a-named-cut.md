# Names meant other indices at a named cut (184, 185)

**Found by** a model's independent tests of the clients and of the promises.

**How it showed.** `logs-*,-hold/_delete_by_query?cut=NAME` emptied an index with the alias `hold` (184, in fd08bf64 too: `repro/fixed/named_cut_forgets_shared_aliases.py`).
After the fix of bug 110, a pattern gave only those of its indices that the cut has, and the next page, by id, gave all (185: `repro/fixed/pages_of_a_named_cut_change_their_indices.py`).

**Cause.** A named cut knew nothing of other indices, and dropped each alias that one of them shared. That is safe only where an alias adds indices.

**Fix.** It keeps the names and aliases of every index of its time. A search goes by those, and gets 409 if they select an index that the cut lacks.

**Test.** `TargetsTest.namesMeanAtANamedCutWhatTheyDidThen`. It needs the new field, so only the scripts were seen to fail without the fix.

**Cost.** Those names, in the metadata, for each named cut, from wire level 8. At a cut without them a pattern gets 409 for a younger index too.

**Cuts without those names.** An earlier build's cut is the same whether or not its indices shared an alias that is gone since, so no fix can both serve it and be right.
It refuses every exclusion but that of an index or alias which it kept, and any search that reads aliases. So no deletion at such a cut takes what was to be spared.

**Patterns there.** At 09c368c4 one still missed an index that only such an alias matched, because refusing that refuses every pattern. But a refusal is right and the miss is not, so every pattern gets 409 at those cuts alone. So does a missing name under `ignore_unavailable`, which may have been that alias (`TargetsTest.anEarlierBuildsCutRefuses…`). `finish-upgrade` cannot migrate such a cut: nothing stored has the alias, since the metadata's log is trimmed.
