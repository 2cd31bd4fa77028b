# A deleted user read and wrote on a cut-off node, with no time limit

*The [write lease](../write-lease.md) has since closed what this left.*

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/deleted_user_keeps_rights_on_cut_off_node.py`: 30 s after its deletion was acknowledged, a user read and wrote
documents on a node that was cut off.

**Cause.** A change to a user was acknowledged once the responsive nodes had it, and the others went by what they had last heard.

**Why not just a lease.** Writes and `GET` must go on wherever a group has its majority, also without the metadata. Such a majority cannot
tell a dead metadata group from one that is deleting a user. So, as with [deleting an index](../deleting-an-index.md), the change has to wait.

**Fix.** [`Logins`](../../cluster/src/main/java/io/cutline/cluster/meta/Logins.java) has both halves.

- A node without its lease admits a user from the metadata only on the word of a quorum of some group, at most 3 s old. It takes the newest
  users that any of them has. If it reaches no quorum it answers 503, and it could have served no document anyway. The first user is always admitted.
- A change to an existing user is acknowledged when every node says that it has it. If some do not answer, it is acknowledged after 10.5 s,
  provided that they are no quorum of any group: every quorum then has a node that knows. Otherwise the answer is 503, which names them.

**Tests.** `LoginsTest` in simulation, and `RevokedUserTest` on real processes, both of whose cases fail with the two calls to `Logins` taken
out. The script passes, because its deletion is now answered with 503: its index has no replicas, so the cut-off node is a majority. There the
user does go on reading and writing. With two replicas the deletion was acknowledged, and the cut-off node then answered the user with 503.

**Cost.** While any listed node is down, changing or deleting a user takes 10.5 s to be acknowledged, though it holds at once on the others. While a
group's majority is down it gets 503. On a node that reaches no majority of any group, only the first user can ask for health or metrics.
There is one new call, `meta.users`.

**Left.** An unacknowledged change does not hold on the cut-off majority, which we think cannot be helped. A node that an operator has
forgotten, or whose groups' loss was accepted, is not waited for. An open SQL connection on a cut-off node can still read the catalog tables
that need no lease.

**Attacked.** Someone who had not written the fix found that the script no longer tested it: any answer to the deletion but 200 passed, even none at all. It now takes only a 503 that names
the cut-off node, and checks that the deletion holds elsewhere at once, and on that node when it is back. With `replicated` the deletion must be acknowledged, and the node must refuse the user
at once and 30 s later. Both say `ok`, and a first draft of both failed on the old build. With `unacknowledged` it shows what is left, and is expected to fail. Moves and forgotten nodes were not tried.
