# A replaced process at the same address went on acknowledging writes

Known from reading (K5), and staged by a model's independent test of the cluster, at fd08bf64.

**How it showed.** A node hung. Its host name was pointed at a new machine, which opened an only replica on a copy of the disk. The old process woke, never exited, and acknowledged lost writes 83 s later (`k5_two_processes_at_one_address.py`).

**The cause.** A process was its name and its advertised address, so the metadata renewed the leases of both.

**The fix.** A process also has an `Incarnation`. Leases, rivals for a name, and the notes on only replicas all go by it.

| an incarnation is | why not |
| --- | --- |
| a random number | Every restart would leave a lease to wait out, and put its only replicas in doubt. |
| a number on the disk | A copy has it too. |
| the lock on the folder, in this boot | A wiped disk on the same machine would wait for a process that is surely dead. |
| **that lock, and the listening socket** | Built. Whoever has either proves the last process dead. |

Without that proof a successor is treated like one at another address, so its predecessor's lease is waited out, and a predecessor that wakes is refused and exits.
A reboot gives no proof, and must need no operator. So the inode and birth time of the lock file tell the same folder from a copy. With the same folder, an only replica opens once the lease has lapsed.

A clone of the whole volume has the same inodes, and at first passed for a reboot (`clone_of_a_volume_opens_green.py`). So an incarnation also has what Linux calls the device outside its bytes, such as its WWID (`Volumes`).
The machine's own id would not do: a volume that moves to another machine is the original, and a clone on the same one is not.

A cluster of one lists no incarnation. At first it did, and a sole seed on an old disk then logged its new one. That state halted the metadata of the cluster that it had grown into, which `FormingTest` caught.

**The test.** `IncarnationTest` and `VolumesTest`. Only the scripts have two real processes or volumes, those are loop devices, and no test reboots a machine.

**The cost.** Fields of wire level 8. After a reboot a node joins up to 3 s later. After a machine's crash its only replicas wait up to 63 s. After a reboot of a group's majority, so do deletions and changes to users. A cluster of one waits for nothing.
An only replica that changes its device without a clean stop waits for an operator, also if that is only one disk of an array.

**What is left.** A volume that is rolled back in place, or a clone of one without a name, as on NFS, ZFS or Btrfs, is an old disk (K3). That script shows it with `in-place`.
No fix exists: the same node could have crashed at the moment of the copy, and must then open. If it has told no other node of a write since, every disk and device that is left is alike in both runs. Telling another node of each write would be a second replica.
*That was wrong: a place in the log is enough. [Witnesses](../witnesses.md) now notice it, unless the node reached nobody, as in that script.*
A machine that is cloned with its memory has the same incarnation. Outside Linux, so have two machines that bind the same address.
