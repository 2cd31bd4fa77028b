# Opening early

## The problem

After a restart of all nodes the ports opened after 17 to 19 s, against an aim of 8. Most of that was [the replay](warming-up.md), which kept writers out too, while no node served anyone.

## Options

| | |
| --- | --- |
| always open once the shards are open | A node that returns alone would take its share of the clients cold, while warm nodes stand by. That is the case that the main job's p99 is about. |
| open HTTP first, and SQL later | Programs wait for one port and then use the other. |
| pass a cold node's queries on to a warm one | A session has state, which would have to be moved back. A closed port already sends a client with several hosts elsewhere, and so does `/_ready`. |
| **open early only if no seed takes clients** | Then a late answer competes with none. The first seconds' p99 gets worse, since those queries used to be turned away uncounted. |

The ports open at the replay's first answer after the node's replicas are open and their saved join indices are back. So there is a cut by then. The replay goes on behind the ports, and the file that guards against a fatal query stays until it ends.
A quiet cluster's replay is over in 3 s, and is still waited for. Nothing changed in when a restarted replica is trusted.

A node that has not joined hands its queries to nobody. An empty node beside it used to take it for one that serves, and kept its own ports shut for 20 s while the cluster had no leader.
The fault check's `stale-wiped-down` pays such a wait twice over, and that run had come to 522 s of the 600 that it may take.

## Timed

**The aim is missed.** In six restarts of the reference set-up, `cluster start` returned after 12.7 to 18.7 s, which includes its wait for yellow health. The p99 of the next 10 s was 63 to 219 ms, and 3.1 s after the quickest start.
Four of them had [other flags for the collector](a-join-on-the-reference.md#the-collector). Timed port by port, cb06021e's last opened after 9.1, 11.6 and 9.5 s, and the release's after 22.2, 14.3 and 12.4. We did not find out where those seconds go.
