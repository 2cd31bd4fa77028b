/**
 * Makes and restores snapshots. The node that is asked for one holds a cut, and has a replica of each shard send a commit from after it.
 * A restore only creates indices: their voters fetch the files, and rewind them to the cut.
 */
package io.cutline.snapshot;
