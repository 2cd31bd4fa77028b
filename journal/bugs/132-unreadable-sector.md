# An unreadable sector was never taken for damage

**Found by** a model's independent test of storage.

**How it showed.** After one EIO, GETs failed for good while health was green, the scrubber ended, and a closed replica was never rebuilt.

**Cause.** A fault in a mapped file is an `InternalError`, which nothing caught. In the log it was a plain `IOException`, which was retried for ever.

**Fix.** `CheckedInput.blamingDisk` and `FileBytes` call both damage. A log is sound up to the sector. The scrubber and a replica's thread outlive the error.

**Test.** `UnreadableFileTest`, `SalvageTest`, and the four modes of `unreadable_sector_is_never_mended.py`.

**Cost.** A passing error of a read can cause a rebuild.

**Left.** An error in opening a file is still retried. The mapped files of join indices were not examined.
