# K29: secrets lie in clear, and a node's key cannot be revoked

**Found by** a model's review of the known issues.

**Cause.** Logs and a snapshot's folder followed the umask, so other accounts could read them.

**Fix.** Nodes run under [a private umask](160-leaks-and-audit.md).

**Test.** `DiscretionTest.aNodesFilesAreClosedToOtherAccounts`.

**Left.** Encryption on disk, of S3's keys too, and the revoking of certificates would be features. Nothing promises them, and the manual names both.
