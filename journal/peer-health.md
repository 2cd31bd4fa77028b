# One view of a peer's health

## The problem

Four parts each judged whether a peer was well, and six waits decided when to trust one again. None saw what the others had seen. A node that
answered Raft a hundred times a second was still pinged by every coordinator with a scan over 20 ms old, up to 50 times a second. On 64 small nodes in an
overload, 69% of all calls only watched or gave up other calls.

## What there is now

`PeerHealth` keeps one `Peer` for each node. Replication, cuts, writes and queries call through its transport, so the reply to any of their calls is a sign of life.
A peer has two verdicts.

- **Suspect** comes and goes with a garbage collection: a call failed, a probe is late, its [pings lag](slow-nodes.md), or it is listed as down. Scans avoid it.
- **Well since** moves only on real trouble: a call or ping that got no answer, being listed as down, a lead taken from it, or lateness as a relay of cuts.

| who waits | before | now: well for |
| --- | --- | --- |
| a leader, before it hands over to its preferred node | 5 s of its own looks; 30 s after a takeover | 5 s; a takeover counts as 25 s of trouble |
| any hand-over, after any node is lost | `Cooldown`, 5 s | 5 s, from the same list of nodes |
| a relay of cuts | 200 probes, about 10 s | 5 s |
| a view's owner | 45 s after it was seen listed as down | 30 s |
| a scan | 40 shadow requests or 30 s, after a call of its own failed | 30 s, which 40 shadow requests cut short |

## What stayed apart

- Raft's and membership's failure detectors, on which safety and placement depend.
- `Outbound`'s check for silence. It judges one TCP connection and replaces it, since after a partition TCP may wait minutes. Nobody reads it, and the calls that it fails are evidence like any others.
- The cut's count of late clock probes. It is a stricter test than lagging, because a slow relay widens every bracket below it. It now reports to the shared view, and keeps no verdict.
- A follower's limit of one takeover for backlog in 30 s. It is about the follower's own acts: with the peers' probation in its place the lead could go round three nodes for ever.
- A leader still waits 5 s after its own election, and after it finds the preferred replica behind. Those are about a log and not a node.

## Probes

A peer has at most one probe out, however many wait for it, and none while it is heard from, unless a request is overdue or it is already in doubt. The gap between probes is four times the wait for a core that its replies report, from 20 to 500 ms.
The price is that a node which dies with a long queue is noticed up to half a second later.

`OverloadTest`, with 32 simulated workers of one core whose queues have no limit. No other traffic flows there, so this shows the gaps alone. Each run makes 17,000 to 27,000 requests.

| clients | probes and releases, before | now | hedges, before | now |
| --- | --- | --- | --- | --- |
| 8, about capacity | 1,826 | 1,427 | 681 | 804 |
| 32 | 5,733 | 776 | 1,571 | 69 |
| 128 | 9,172 | 1,107 | 1,664 | 89 |
| 512 | 26,772 | 799 | 1,507 | 71 |

Each hedge also costs a cancellation, which is not counted. A write that waits had its group polled for a new leader, at up to 150 calls a second from each node. While the leader is heard from
and not suspect, that is now 15 (`LeaderCacheTest`). So a new leader is found later if the old one still answers but holds the call: 200 ms for each group that is waiting.

The routine pings that time a peer were left at 25 a second for a node, and twice that toward its fellow replicas. A reply to other traffic includes the work, and so cannot stand in for them.

## Wrong guesses

**One figure for the whole cluster can say when it is overloaded.** We first spaced the probes, and stopped the hedges, by the median wait of all requests. With 128 clients that left 4,844 probes and releases, and 1,502 hedges.
We take it that the queue gathers on the few busiest nodes, so that the median stays low. The figure is now each peer's own.

**Any reply answers a probe.** A node whose every message is 900 ms late is heard from all the time, so it never looked silent, and a view's asker would have waited for it every time.
We saw that on rereading, and `RemoteWorkTest`, which has other traffic flowing, confirmed it. Now only the reply to a call that was sent after the probe counts, or a page of a scan.

## Left open

- Above 16 nodes writes travel through relays, so their sender seldom hears from a leader itself, and polls as often as before. The relays' own follow-up calls are unchanged too.
- The counts are from the simulation. The 64 small nodes have not been run again.
