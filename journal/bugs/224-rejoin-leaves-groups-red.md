# After `rejoin`, rebuilt groups stayed red and health named no command

Found by a model's independent test of the operator's tools.

**How it showed.** Two of five nodes were cut off, and got `accept-metadata-loss`. The other three rebuilt their replicas among themselves, and later rejoined. Some groups then had no leader, with every node up (`rejoin_leaves_rebuilt_groups_red.py`).

**The cause.** Their logs name a voter that only the abandoned history had, and `rejoin` has moved its replica to `forgotten/`. The restarted replicas wait for it. Health named `accept-data-loss` only if a listed host lacked sound files.

**The fix.** Health names the command, and the voters, when a group has no leader and the newest log among a majority of its members has a voter that the metadata does not list. Any log would not do: one that has missed a move names such a voter too.

The group is not forced unasked. The missing voter may have acknowledged writes that the others lack, or may not have rejoined yet and still serve. Listing it in the surviving history until the group has a leader would need no operator, but takes a new entry in the metadata's log. That was not tried.

**The test.** `DiagnosisTest`. The script first accepted red with any command named. It now runs the command, and wants green and every document.

**The cost.** None in formats or protocols.
