# Voters that all restarted at new addresses never elected a leader

Found by the outside check of f5f98ea.

**How it showed.** Five nodes with three seeds came back at new addresses, and the metadata stayed red (`repro/fixed/new_addresses_never_elect.py`).

**The cause.** After such a restart the voter with the best log must hear from all the others. Each node knew only the seeds and those that had greeted it,
so two voters that were no seeds never met.

**The fix.** A greeting now carries the addresses from which the metadata's voters have greeted its sender, and a node without a leader greets those too.
It takes an address only from the node that answers there, so stale hearsay costs one greeting. A seed that is no voter now listens to its callers as well.

**The test.** `DiscoveryTest.votersThatAreNoSeedsFindEachOtherAtNewAddresses` fails without the fix. In the script, health was green 1 s after the last node listened.

**The cost.** A few more addresses in each greeting.

**Attacked.** Someone who had not written the fix killed five processes three times, and started them at one another's addresses, so that a remembered address mostly answered as the wrong node. Once a disk was emptied as well.
Each time the cluster was green within 15 s on two cores, and every node counted all 100 documents. Another cluster's node at a remembered address was not tried.
