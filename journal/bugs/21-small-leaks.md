# Small leaks of a secured cluster

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/secured_cluster_small_leaks.py` showed three.

| leak | cause | fix | test |
| --- | --- | --- | --- |
| a mistyped `--sql` printed the password | it was in the JDBC URL, which the driver's error quotes | it is passed as a property, by every tool | `SecurityTest.aToolLogsInAndQuotesNoPasswordWhenAnAddressIsMistyped` |
| any account could read documents and hashes | the data folder was made with the process's umask | each start sets the folder, and those of its replicas, to mode 700 | `DataFolderTest.otherAccountsAreShutOutOfAFolderThatWasOpenToThem` |
| `current_user` was `cutline` over HTTP | the session was opened without its user | it is given the caller's name | `SecurityTest.theCurrentUserOverHttpIsTheOneWhoAsks` |

Each test fails with its fix taken out, and the script passes. Found by reading, and fixed without a test: a SQL greeting that also had a
`USER` in capitals set `current_user` to that name, though it gave no rights.

**Cost.** Another account that copies a node's folder, as for a backup, can no longer read it.

**Left.** If the folder itself is another account's, as a mounted volume may be, only the folders of replicas are closed, and the node warns.
Logs and backups follow the umask.

**Attacked.** Someone who had not written the fixes read them, found nothing, and ran nothing new against them.
