# The fault check with turned knobs broke promise 6 again

With [the wait beside a fault](../team-shares.md#the-exception-came-back) restored, that check passed twice and failed once, with 8 violations. A sort gave no row for 40 s, and a node that had just restarted refused queries.
It runs three cold nodes and their clients on four cores. The compilers took 42% of the nodes' CPU in the first minute.

**Eight cores for that job** were considered. An independent review ruled it a loosening, since the build before had passed on four, so the check is unchanged.

Two faults were found by reading:

1. With `cutline.projections=on`, scans waited for a build's lock while they kept their cores. A build took up to 24 s there, and a few such scans stopped every other query on the node. They now wait without a core. It has no test of its own.
2. A node that returns sees no change in the listing, and knows no usual rate, so it took its first backlog for a flood. It now counts its own return as a fault, and judges no arrival unusual for 20 s. The bound on overruns stays. `RecoveryBacklogTest` shows both outcomes.

With both, the check passed 7 of 7 runs, side by side on four cores each. Their gains were not measured apart, and the wait of 40 s was traced only [later](510-a-sort-ran-twice.md).
