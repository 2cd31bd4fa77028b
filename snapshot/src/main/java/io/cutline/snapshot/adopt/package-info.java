/**
 * Makes an index of the replicas that nodes have set aside in {@code deleted/} or {@code forgotten/}.
 *
 * <ol>
 *   <li>Each node replays its replicas of the earlier index into folders of hard links, and says what they hold ({@code KeptReplicas}).
 *   <li>The node that was asked chooses the best of each group, and says what it cannot vouch for ({@code AdoptionPlan}).
 *   <li>It creates an index that names those replicas. From then on the adoption is a restore, and needs neither that node nor the client.
 *   <li>Each new voter takes its shards from its own node if it can, and otherwise from another ({@code AdoptedShards}).
 * </ol>
 *
 * <p>The replicas are never changed or removed by this. See journal/adopt.md.
 */
package io.cutline.snapshot.adopt;
