/**
 * What a repository holds, and how any number of nodes change it at once, with no lock.
 *
 * <pre>
 * snapshots/NAME.ID   written first. The snapshot exists while this does
 * data/ID/SUM         the pieces of files that it sent, its manifests, and any flags
 * data/ID/ended       written last. Without it the snapshot is never restored
 * deleted/NAME.ID.T   the head of a snapshot that was deleted at the time T. Its files stay for a day
 * </pre>
 *
 * <p>A snapshot writes only under its own id, and borrows only from those that still exist once it has said so. A piece that nobody needs is
 * therefore never needed again, and deleting it is harmless however late that comes.
 */
package io.cutline.snapshot.archive;
