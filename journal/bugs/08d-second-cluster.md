# `init` could found a second cluster

Found by the outside check of f5f98ea.

**How it showed.** Three nodes had one seed. All were stopped, and the seed was wiped, started and told to `init`. It founded an empty cluster, and a node
of the real one then exited. We staged that on real processes. In a test, seeds whose lists differed also let a node found without the one that
its fellow seed took for the founder, so one request could found two clusters.

**The cause.** `init` is safe because every seed must answer that it knows of no cluster. A sole seed asks only itself. And nothing compared the lists.

**The fix.** A cluster of several nodes [now has several seeds](04-sole-seed.md). And each greeting names the first by name of the greeter's own seeds.
A node founds only if every other seed of its list, and any node that was asked to found, names another node of that list. Followed from any seed, those names
lead to one node only. Comparing the lists as text would have refused two spellings of one address.

**The tests.** `FormingTest.aSoleSeedAdmitsNobodyUntilItHasAnother` and `DiscoveryTest.seedsWhoseListsDifferFoundNoTwoClusters` fail without the fixes.

**The cost.** Founding waits until each seed has heard its own seeds, which is a round of greetings more. Greetings have one more field.

**What is left.** Lists that share no node are two clusters, and nothing can say otherwise. A cluster that grew from one seed before this fix is as it was.

**Attacked.** Someone who had not written the fix read it, and tried [the sole seed](04-sole-seed.md). A greeting that came just as the cluster was founded could have been answered with the roster, past the check. The order is now safe; that race was not staged.
