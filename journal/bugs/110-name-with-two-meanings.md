# A name had two meanings in one transaction, or at one named cut

**How it showed.** Three independent tests by a model found it (`repro/fixed/view_changes_inside_repeatable_read.py`, `repro/fixed/transaction_sees_two_meanings.py`, `repro/fixed/statements_change_at_a_named_cut.py`). One statement counted 1 and then 2 rows.

**Cause.** Views were held only together with a cut, and a younger view never. A view could take the name of a held alias or index. At a named cut, a pattern matched today's indices.

**Fix.** A transaction holds the views from its first query of a view or an index, and a younger one once it has read that. Whatever has taken a held name is hidden, also at a named cut. There a pattern leaves out an index that is younger than the cut.

**Tests.** Four cases of `CutAndCatalogTest`. The three scripts say `ok`. Only the third script covers named cuts.

**A failed attempt.** At first a pattern left out every index that the cut lacks. That was [bug 185](184-names-at-a-named-cut.md).
