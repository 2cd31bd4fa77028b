# 268: salvage was silent about a damaged log entry

Found by a model's independent test, in which it printed 3,040 of 3,050 documents.

**How it showed.** `salvage_is_silent_about_its_log.py` flips a byte in an entry that no commit has yet. `cutline salvage` printed the other documents with no warning, though it gives one for a damaged segment.

**Cause.** The replay passes a gap on purpose, and nothing reported that it had. A damaged last entry does not even leave a gap.

**Fix.** `Salvage` warns if the log after the checkpoint has a gap, a file that ends before its name says, or a flaw in its last file. `accept-data-loss` logs the same. The exit status stays 0, as for a segment.

**A failed attempt.** The first fix spared a flaw that a crash could have left, and `last` still failed: a damaged entry can pass for a torn one.

**What is left.** Whole entries that are zeroed or cut off the end leave no trace, and get no warning. A flaw in the last file gets one even if a crash tore that entry, or a commit has its writes.

**Test.** The script, plain and with `last`, which CI runs.

**Cost.** A salvage reads its log once more, and the last file three times more. No format or protocol changed.
