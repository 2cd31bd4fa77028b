# `accept-metadata-loss` can bring back a deleted user

*This has since been closed in the way that is rejected below: [users fail closed](../write-lease.md#users-fail-closed).*

**How it shows.** An independent check of the operator's tools found it (`repro/fixed/metadata_loss_brings_back_deleted_user.py`). A user is deleted while one of three nodes is down. The other two are then lost, and the override goes on with the third.
The user can log in and write again. By reading, an old password or right returns in the same way. No document said so.

**Cause.** Users are in the metadata, and the override goes on with the survivor's log, which ends before the deletion.

**Why it is not fixed.** Every disk that knew of the deletion is gone, so the survivor cannot tell this user from one who was never deleted. It could only shut out all users until each is entered again,
and so stop every client at every such override, also where nothing was lost. We did not do that. The manual, the page on security and the command's help now tell the operator to repeat recent changes to users.
