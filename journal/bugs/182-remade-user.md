# A user who is made again keeps the old password on a cut-off node

Found by a model's independent check of the promises, at fd08bf64. **Open:** no fix was tried.

**How it showed.** `repro/remade_user_keeps_old_password.py`, in one run of one. While a user's deletion waits for a cut-off node, the user is made again. That is acknowledged at once, and the old password still writes on that node.

**Cause, by reading.** `Directory` finds no such name in the newest state, and so does not wait for every node to know of the change.
