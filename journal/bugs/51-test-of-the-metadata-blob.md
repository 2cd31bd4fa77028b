# Bug 51: a test of the metadata's blob failed now and then

Found by the outside check of f5f98ea.

**How it showed.** `AdminTest.theMetadataBlobOutlivesItsLogAndLeavesTheStateAlone` expected version 3 and found 4, once, in CI. That kept [2b570f3](../refused-work.md) out.

**Cause.** The test was wrong. It took any change of version on a live cluster for the work of its posts, but the leader rightly raises the version when a node is unheard for 3 s, and the first reading could be
of a lagging copy. It also failed if the lead moved during its 600 posts.

**Fix.** That posts leave the state alone is now asserted of the state machine itself, where nothing else can change it: `MetadataMachineTest.postsLeaveTheStateAloneAlsoAcrossACheckpoint`. It compares the whole state, and not only
its version. `AdminTest.theMetadataBlobOutlivesItsLog` keeps the rest. It begins its posts again only if the lead has moved, and now tries an earlier term as well as a later one.

**Cost.** None.

**Attacked.** Someone else read the change, and found the two tests together as strict as the one.
