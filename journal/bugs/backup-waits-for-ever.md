# `backup` waited for ever for a node that hung

**How it showed.** An independent check of the operator's tools found it. The node that a backup talked to was paused while the rows came, and four minutes later the command had neither failed nor said anything. A machine that loses power is as silent.

**The cause.** Its SQL connection had no limit on silence. `restore` reads back through the same one.

**The fix.** It fails after three minutes without a byte, which is as long as `load` waits.

**The test.** `repro/guards/backup_waits_for_a_hung_node_for_ever.py` fails without the fix. It takes those three minutes, so there is none in `bin/test`.

**The cost.** A backup whose node is paused for longer must start again, where it used to go on.
