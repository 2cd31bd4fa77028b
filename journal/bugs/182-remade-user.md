# A user who is made again keeps the old password on a cut-off node

Found by a model's independent check of the promises, at fd08bf64.

**How it showed.** `repro/fixed/remade_user_keeps_old_password.py`, in one run of one. While a user's deletion waits for a cut-off node, the user is made again. That is acknowledged at once, and the old password still writes on that node.

**The cause.** `Directory` found no such name in the newest state, and so did not wait for every node to know of the change.

**The fix.** A node notes the last version that changed or removed any user or role, or that followed states which it missed. Every change waits until that version is known.
Waiting for each change's own version was tried first. It made every new user wait for a silent node, for nothing.

**The test.** `DirectoryTest`, and `LateChangesTest.aNodeKnowsTheLastStateThatMayHaveTakenAUserAway`.

**The cost.** Beside a silent node, making a user waits as a change does, if that node may have missed one.
