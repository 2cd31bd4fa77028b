/**
 * The feed of an index's changes. It is a client of the index tier: it takes a cut, and asks each group for its shards' pages at that cut.
 * No node remembers a follower, whose {@link io.cutline.server.feed.FeedCursor} has all that is needed to go on.
 */
package io.cutline.server.feed;
