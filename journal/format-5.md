# Reading format 4, and stamping it

**The problem.** This build stores tags that ba9da66c does not know. That build would have opened such a folder, and stopped at the first of them in the middle of a replay.

**Options.** Rewriting every file at the upgrade takes time and room, and can be cut short. Refusing format 4 would make each user restore a backup. So each small file is read in either format and written in the new one. An older build reads the node's identity
before anything else, and so rewriting those two files, the *stamp*, is enough to shut it out untouched.

**When.** Stamping as the folder opens was the first idea. But the unreleased 2b570f3 also calls its folders format 4, with tags of its own, and once stamped neither build would have opened them. So a node first reads its copy of the metadata, checkpoint and log, and
refuses the folder if it cannot (`OlderMetadata`). Every cluster of 2b570f3 has command 31 or the state's added field 1 there, so those two tags must stay unused. A node without a copy stamps only when it has heard from its cluster.

**Tests.** `OlderBuildTest` upgrades a secured cluster of ba9da66c that was killed, and then has that build refuse the folders. A node of 2b570f3 was tried by hand: this build refused it with no file changed, and its own opened it again.
