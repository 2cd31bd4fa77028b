# Bug 7: commands acted on another cluster or folder

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/commands_act_on_another_cluster.py`. `backup --http production` saved the rows of whichever cluster `--sql` named, by default
the local one. `cluster stop` and `start-node` on a copy of a cluster's folder stopped the original, or ran on its data. `node --data` on somebody's folder
deleted what was called `trash`, `spill` or `queries` there.

**Cause.** Each command trusted that two names meant the same thing: two addresses, the paths in `cluster.json` and the folder that it lay in, a folder and a node's folder.

**Fix.**

- `--sql` defaults to the address that the `--http` node advertises. `backup` and `restore` ask for each index's oid, which comes from its uuid, by both addresses, and stop
  if they differ. `load` refuses `--http` nodes that answer with different clusters' ids.
- `cluster.json` is read as of the folder that it lies in, by every command and not by `start` alone. A copy starts no node while the original's run, since that node would
  join the original's cluster. A folder that was moved while its nodes ran can still be stopped.
- A folder that is no node's is refused if it has anything under a name that a node deletes.

**Test.** `BackupTest.rowsComeOnlyFromTheClusterThatHttpNames`, `LoadTest.theFirstNodeMayBeDownButNoneMayBeOfAnotherCluster`,
`LauncherTest.commandsOnACopyOfTheFolderLeaveTheOriginalAlone` and `DataFolderTest.somebodyElsesFilesAreNotTakenForANodes`. Each failed without the fix.

**Cost.** Two small queries for each index of a backup, so the `--http` node must take queries.

**Clones** have the same uuids (K22). So the command also keeps a query with a random mark open over `--sql`, and looks for it in `_cat/activity` over `--http`.
`BackupTest.rowsComeFromNoClone` failed without that. A proxy stands for the clone there. A version without that list is not checked.

**Attacked.** By reading, and by one backup and restore with `--http` alone. No way to act on another cluster was found. A copy is refused while any cluster runs in the
folder that it came from, even a new one on other ports.
