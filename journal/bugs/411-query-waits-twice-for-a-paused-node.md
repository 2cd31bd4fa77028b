# A query waited twice for one paused node (411)

**How it showed.** `SmallNodesTest` failed at one commit and passed at the next. Any message of another size shifts its random stream. With six seeds, the slowest light join beside the paused node took 279, 296, 431, 433, 450 and 468 ms, where 400 are allowed.

**A wrong guess:** that the budget refused the hedge, which then waited for 250 ms of silence. A trace showed each attempt hedged as soon as its node was suspect, after 200 to 265 ms.

**The cause.** A range's relay is one of its replicas' nodes. The relay that took over knew nothing of the pause, asked the same node for its shard, and found out for itself.

**The fix.** A request to a relay names the suspect nodes that were asked for that range in vain, and relays pass them on. Each counts as having lost a request's time, so it is chosen last for about a second. Hearsay shuts no node out.

**The test.** `SmallNodesTest`, unchanged. With nine seeds the slowest took 263 to 337 ms.
