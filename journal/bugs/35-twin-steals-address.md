# A refused twin left the real node unreachable

Found by the outside check of f5f98ea.

**How it showed.** A second process with a running node's name was refused, and exited. The others kept its address for that name, so health stayed
yellow and SQL failed on the real node (`repro/fixed/refused_twin_steals_address.py`).

**The cause.** Any greeting replaced the address of its name, and only a change in the metadata put it back. None came.

**The fix.** A greeting must still be able to overrule the metadata, since nodes may move while it has no leader. So where the two differ, the
[`AddressBook`](../../cluster/src/main/java/io/cutline/cluster/discovery/AddressBook.java) has the listed address greeted. If a node of that name and
cluster answers there, it stands. If not, the greeter's address is used, and the listed one is tried again in each round until the metadata changes.
Reaching the wrong process is [safe](02-woken-predecessor.md), so this is only about staying available.

**The test.** `DiscoveryTest.aSecondProcessOfANameIsReachedOnlyWhileTheListedOneIsSilent` fails without the fix. The script now ends green.

**The cost.** A node that has moved is reached one greeting later: up to 1 s, if its old address is silent.

**Attacked.** Someone who had not written the fix took up what it had left: a twin that asked a newly elected leader first was given the name, and the real node would have exited. A new leader now
counts each node that is listed as up as heard at its election (`HeartbeatsTest.aNewLeaderKeepsAName…`, which failed before). So nodes that all restart at new addresses join up to 3 s later.
