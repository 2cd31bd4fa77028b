# A cursor gave the rows of a later cut

**How it showed.** A model's independent test of SQL found it (`repro/fixed/cursor_moves_to_a_later_cut.py`, `repro/fixed/bound_cursor_reads_a_later_cut.py`). A cursor that was opened at a named cut gave today's rows.

**Cause.** A query that lost its cut before its first row began again, by the session's settings at that time. A portal made by Bind began only at its first Execute.

**Fix.** A result that is suspended checks the clock at once, and never begins again at another cut. A query that is bound under a name starts and is suspended at Bind, as at `DECLARE`.

**Tests.** `CutAndCatalogTest.aCursor…`. Both scripts say `ok`. Only the second script covers Bind.

**Cost.** A named portal holds its cut from Bind on, and the errors of its start come there. `DECLARE` waits for the check of the clock.

**Left.** The unnamed portal still takes its cut at its Execute.
