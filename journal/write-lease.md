# A lease on writes, which every forced act waits out

## The problem

At ba9da66c a group with its majority served documents for ever without the metadata. So whatever was forced on a node that was out of reach did not hold there. Four scripts showed it:

| script in `repro/` | at ba9da66c |
| --- | --- |
| `cut_off_node_writes_to_deleted_index.py` | a write to a deleted index was acknowledged |
| `woken_replicas_were_given_up.py alone` | 18 of 18 writes that were acknowledged after the override were lost |
| `woken_predecessor_of_only_replica.py cut-off` | 7 of 7 were lost |
| `deleted_user_keeps_rights_on_cut_off_node.py unacknowledged` | the user read and wrote with no time limit |

Each had an entry here that ended in "the node cannot tell this from the others' death, so it must go on". It may refuse instead. Three partial fences had grown round that argument:
[forced deletions](bugs/08c-forced-deletion.md), [loss notices](bugs/loss-notices.md) and [name claims](bugs/02-woken-predecessor.md). ba9da66c has their code.

## The options

Only the last was built. The others were reasoned through.

| fence | why not |
| --- | --- |
| tell the node, by notices left with its peers | a node that reaches nobody is told nothing |
| refuse the override without proof that the node has stopped | a destroyed machine gives no proof, and a refused connection may be a firewall |
| a lease that any peer renews | two voters that were given up renew each other |
| **a lease that the metadata's leader grants** | documents stop after 60 s without the metadata |

It is the grant that [queries already needed](deleting-an-index.md#the-lease), counted for 60 s where they count 10, so no message is added. A longer one is as safe, but overrides wait longer.
60 s equals `--rebuild-after`, and fits the two minutes that the command line waits. We ran no other length, but for 15 s in tests. It is no setting, since a voter with a shorter one would not wait long enough for its predecessor's grants.

## The design

- **A leader checks its lease last,** after the write is committed, and then reads the state that came with it. It checks first too, only so that a write which cannot be acknowledged stays out of the log.
- **Only a process that is listed as up gets grants.** A process is a name and an address. When one ceases to be listed so, the same entry records it as *lapsing*, and the leader logs the end of that 63 s after its last grant.
  So a lease outlives `forget-node`, a replacement and a change of leader. And a node that died long ago holds up no new leader.
- **`accept-data-loss` takes two entries** if it leaves behind any process that could lead. The first freezes the groups. When every process that may host one has heard of that or has no lease, the command surveys again and logs the loss, which names its freeze.
  The return of an absent node ends the freeze in the entry that lists it as up, so before it has any grant. The loss is then refused. The leader ends a freeze whose command has died after 93 s.
  A first entry that is applied late loses nothing, and a second finds groups that have acknowledged nothing since the wait.
- **A deletion** ends when too few replicas are open for a quorum, as before, or when none that is open has a lease.
- **A change to a user** is acknowledged when every process has heard or has no lease, or by the [quicker way](bugs/18-users-on-a-cut-off-node.md) after 10.5 s. It needs no second entry, since it destroys nothing.
  An open connection has no rights without the lease either.

## Holes in the first sketch

A crude patch, with a plain wait of 63 s, had passed the scripts. These were found by reading before the build, unless it says otherwise.

- *Grants were kept only in the leader's memory.* After `forget-node` and an election, nobody knew of the lease. Assuming unknown holders in every term would have made each change to a user wait after each failover. They are assumed only after a loss of metadata.
- *The two ways to fence a deleted group do not mix.* A follower needs no lease. So a voter whose lease has lapsed still makes a quorum with a leader whose lease has not.
- *Being listed as down looked like a first entry that exists already.* It fences the absent nodes, but not a host that is up with an empty disk. Woken voters can refill that one, and it then leads with a good lease while the loss is stuck in a log. Hence the freeze.
- *A renewal and the news come together.* A write that waited for the lease was checked against given-up replicas, but not against a deleted index, whose replicas close a moment later.
- *Making the patient sync a poll was not enough.* A node that found only the leader slow never got to it, since the other voters turned it away promptly.
- *The quicker way for users* did not count the groups of an index that was being deleted, although a node that has not heard of that goes by their word.
- *Predecessors that are a quorum by themselves* were taken to have closed when their replacements had.
- *An override that changed no group* still began an epoch, and that lets a copy of an only replica open. Such an entry is refused while the original may have its lease.
- *A node that had yet to join clung to a deposed leader,* since it expected no grant. The simulation found that, in 2 of 60 seeds. The answer to a poll now says whether a quorum has lately confirmed the leader.

## Users fail closed

No lease helps when [the disks that knew of a deletion are gone](bugs/metadata-loss-brings-back-user.md). No survivor can prove that it missed nothing, so the entry that records the loss suspends every user, and the administrator names those who return.
Roles are suspended too. With users alone, a role whose `REVOKE` was lost would have given its old rights to whoever was made a member a month later.
We thought of letting a new password end a suspension. But then nobody could put a user's rights right before letting the user in.

At first this override waited for no lease, and the manual said so. An independent check had a cut-off node acknowledge a suspended user's write 2 s after the command had answered.
It now waits as a change to a user does, and that write gets 503. The wait is always the full 63 s, since the lost metadata may have listed processes that no survivor knows.

| when to wait | |
| --- | --- |
| always | a cluster without logins would wait for nothing. `accept-data-loss` fences its own groups, and a node with writes to a forgotten index [stays out](histories.md) |
| until the quicker way for users ends | that judges by the listed groups, and the lost metadata may have had others |
| if the survivors know of a user or role | they may have missed the making of the only one |
| **that, or if the cluster is secured** | built. The survivors serve during the wait, and a later `accept-data-loss` does not repeat it |

`metadata_loss_brings_back_deleted_user.py` gave each override 60 s, and the second used 57. With the wait in the first, it timed out there. No safe wait fits in 60 s, so the script gives the two the same 120 s between them.

## How it is tested

The four scripts say `ok`. That of the predecessor now runs `accept-data-loss`, which its copy needs. `documents_last_as_long_as_the_lease.py` has a cut-off node serve for 58 s and refuse after 60.5, and one that is 2 s away serve throughout 100 s.
`LeaseSimulationTest` runs the real clients and leaders through pauses, partitions, elections, replacements and forgotten nodes. `ForcedActsTest` has the entries in their awkward orders. We broke the code to see that the tests notice:

| broken | what failed |
| --- | --- |
| processes that cease to be up are not recorded | 60 of 60 seeds |
| a write lease is not cut short by the last confirmation | 30 of 60 seeds |
| a process that is not listed as up gets grants | **no seed**, so it has a test of its own |
| the patient call brings no lease | all four cases of a slow node |
| it is not made to a silent leader | the case of a slow leader |
| either override does not wait | `WriteLeaseTest` |

## What it costs

| | before | after |
| --- | --- | --- |
| documents and logins without the metadata | for ever | 60 s |
| `accept-data-loss` of a node that has just gone, or just after an `accept-metadata-loss` that did not wait | a few seconds | up to 63 s more |
| `accept-metadata-loss` in a secured cluster | a few seconds | 63 s more |
| a deletion, or a change to a user, whose quorum is out of reach | never, without an operator | up to 63 s |
| the same, just after a quorum has restarted at new addresses | 10.5 s, unsafely | up to 63 s |
| a change to a user beside a node that has been down for over 63 s | 10.5 s | no wait |

Each absence of a node of over 63 s adds one entry to the metadata's log. Each request to a leader looks at the lease twice, where it took the notices' lock. We did not time that. A thread and a file for each node are gone.

## What it does not cover

- Below wire level 8, [two processes that advertise one address](bugs/128-two-processes-at-one-address.md) are taken for one that has restarted.
- If every clock in a node's reach stops, so does its lease.
- A reply can be delayed. So the promise is about writes that are *sent* after an override has answered.
- A group that is frozen by a needless override, during an election, stays frozen for the whole wait.
- The quicker way for users judges by the present groups. Cut-off nodes that were a quorum of a group that has since moved or gone can vouch for each other until their leases lapse. They can serve no document and no query, but they do show such a user the health.
- A leader without its lease does not hand over. One that reaches a follower which reaches the metadata gets its grants by a [detour](slow-nodes.md).

## The fine print at 10d010e9

Use these only when the missing nodes are gone for good, or cannot be waited for. **Both can lose acknowledged work.** The first
is refused while the metadata has a leader that serves. If both are needed, the metadata comes first. Neither gives up an intact replica on a node that is up.
It waits 15 s for that replica to open, and then fails with 503, names the node and changes nothing. To go on without such a node, stop it first.

```sh
bin/cutline admin accept-metadata-loss --http HOST:9240
bin/cutline admin accept-data-loss INDEX --http HOST:9240
```

The first command lets the metadata go on with the voters that are up, from the newest state that any node in reach has stored. So start every node that you can first. An index or a field that none of them knows is forgotten, and an index whose deletion they all missed comes back without its data. **It [suspends](../docs/operating/security.md#after-a-loss-of-metadata) every role, and every user but the first,** which takes 63 s in a secured cluster. The shards keep a forgotten field and go on checking writes against it, so it can
be added again only with its old type. So adding a field needs a leader in each of the index's groups. The second
does the same for an index's leaderless groups, where learners make up for lost voters, and **a group with no replica up starts empty**. Cuts from before are then void for
that index. Either answers 409 if what it saw went out of date before it could act: look at the health again before you repeat it. Nodes that return later drop what they held of those groups and are refilled. Each group of the index holds an election, and its `_primary_term` jumps by about a million or more, so no condition on a lost version is met.

If one voter is left, take the lost nodes out of its `--seeds` before it next starts. Otherwise it waits for them, answers 503, and names them in its log.

**No write that is sent after `accept-data-loss` has succeeded is lost to it,** even if the nodes that it gives up still run. It first freezes the groups that lose a replica, and waits until those nodes' write leases have lapsed.
That takes up to 63 s from when they were last heard, or from when `accept-metadata-loss` gave the metadata a leader. If one returns meanwhile, the command fails with 503 and gives up nothing. If the node that runs it dies, the groups thaw after 93 s.
After an answer of "may still take effect", or none, look at the health once the metadata has a leader, and repeat the command if the index is red.

A replica that the cluster goes on without, and that may be the only copy of some writes, is not deleted: one that the metadata has forgotten, a damaged one, or one whose log is longer than its group's. It is moved to `forgotten/` in its data folder, with a warning in the log, and is yours to remove.
A node keeps an empty file in `left/` for each group that was moved from it or replaced. If the metadata goes back to before that group started, the index stays red until `accept-data-loss`, and does not open empty.

A [deletion](../docs/reference/documents.md#indices) that waits for lost nodes keeps health yellow, and is named among its problems. It finishes by itself when their write leases have lapsed. `accept-data-loss` on that index only waits for that.
