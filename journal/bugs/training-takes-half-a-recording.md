# On busy cores, a build went on untrained

Found by `AotCacheTest`, twice, at a load average of over 150 on 32 cores.

**How it showed.** The JVM could not read the header of the training's recording.

**The cause, as read.** A JVM writes the recording as it exits. The wait for a stopped node gives up in silence, so the training took the file half written.

**The fix.** The training waits for that process to end, for up to three minutes.

**The test.** Only `AotCacheTest`, which does not stage a slow exit.

**The cost.** None.
