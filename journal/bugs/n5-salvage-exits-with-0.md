# `salvage` exited with 0 after passing over damage (N5)

Found by a model's reading of the manual, at 09c368c4.

**How it showed.** `repro/guards/salvage_is_silent_about_its_log.py` printed 4 of 5 documents and a warning, with exit code 0. A script would then delete the folder.

**Cause.** [Bug 268](268-salvage-silent-about-its-log.md) added a warning, and `Salvage.copy` returned nothing.

**Fix.** It returns why its copy may differ from the replica, and the command prints what is sound and then fails with those reasons. An outcome is in doubt only after such damage, so that needs no reason of its own.
Three more cases were silent altogether: a log that is missing or ends before its commit mark, a lost checkpoint, without which an emptied shard passes for a sound one, and a missing folder of the first or last shard.
The last is told by the index's definition, which each replica now keeps, or else by the checkpoint.

A shard that the log rebuilds in full is no flaw.

**Test.** The script failed on 09c368c4.
