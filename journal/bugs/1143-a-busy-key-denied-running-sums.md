# One very busy key denied running sums to a whole join index (1143)

**Found** as a lead by a model's independent test, by reading.

**The cause.** Sums leave room to rewrite the largest slab, but cached columns left only a sixteenth of the join index. Where one key made a slab larger than that, a full node had room for no sums, and none to rewrite that slab without first emptying columns.

**The fix.** Columns also leave what the largest slab takes beyond the usual spare room.

**It costs** the columns that much native memory, and nothing where slabs are even.

**Test.** `JoinIndexRoomTest.columnsLeaveRoomToRewriteASlab…`. It shows the room. `RunningSumsTest` shows that sums are made in such room. No run had both.
