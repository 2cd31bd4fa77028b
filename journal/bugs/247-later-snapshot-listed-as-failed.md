# A sound snapshot of a later wire level was listed as `FAILED`

**Found by** a model's independent reading of the snapshots. The manual says to delete a failed one, and so did the error of each deletion in that repository.

**Cause.** A record that was too new counted as damaged.

**Fix.** It is `TooNew`, and the snapshot is `INCOMPATIBLE`, with the upgrade that it needs as its reason. A new snapshot borrows nothing from it. A sweep still frees nothing, since it cannot tell which files that one needs.

**Test.** `LaterSnapshotTest`, which failed without the fix.

**Left.** Builds up to fd08bf64 still list such a snapshot as `FAILED`, with a reason that names the later version.
