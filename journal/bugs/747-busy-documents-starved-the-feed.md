# Busy documents kept the feed from other shards' changes

Found by a model's independent test of the feed.

**How it showed.** Forty pages had ten changes of 1,000 each, none was whole, and five documents of another shard never came.

**The cause.** A page's size was shared by each shard's backlog of sequence numbers, which counts writes that later ones have replaced.

**The fix.** What a round leaves unused goes evenly to the shards that are still behind, in further rounds at the same cut (`PageShares`). A reshape reads its pages by the same code.

**The test.** `ChangesTest.writesThatLaterOnesHaveReplacedTakeNoRoomInAPage`.

**Cost.** One more call to each group for each further round. A follower whose every page is really full still gets the shards that are furthest behind first.
