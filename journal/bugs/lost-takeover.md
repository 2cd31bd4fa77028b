# After a takeover that was lost, the winner trusted the slow leader

Found by the developers, in their own tests and reviews.

**How it showed.** `TakeoverTest.aFollowerTakesTheLead…` failed once: the new leader found the old one fit to lead. In a cluster it could have handed the lead straight back.

**Cause.** Only the follower that stood put the slow leader on probation. It stands when its log is as long as its fellow's, but an append that is on its way may reach the fellow first. Then both
others refuse their votes, and the fellow wins the ordinary election that follows. The test's steps were run 36 times on busy cores, before any remedy. Four failed, and Ratis had logged that refusal in each.
Twice both followers stood at once, which costs an election too, but then both distrusted the leader.

**Fix.** Before it stands, a follower tells the other voters whom it blames, and they start the same probation. This replaces a first remedy, by which a follower that had lost its leader judged it again.
That needed the lag to show just then, and missed a leader that was replaced for its backlog.

**Test.** `TakeoverTest.ifItLosesTheElection…` lets only one follower stand and only the other win. It failed with the first remedy. With the fix the class passed 15 times of 15, and the first test's steps 72 times of 72, of which eight took more than one term.

**Cost.** One new call, `peer.blame`. An older node does not serve it, and the caller waits for no answer, so old and new nodes can mix.

**Left.** A takeover that is lost still leaves the group without a leader for an election timeout. The followers now [stop taking appends and agree on an heir](42-lossy-node.md#all-its-leads-at-once) first, which removes both ways of losing that were seen here.

**Attacked.** Someone who had not written the fix found that its test no longer kept the second follower from starting a takeover, since [that now begins with another call](42-lossy-node.md). That follower would then blame the leader by itself.
The test now bars the new call, and fails when the blame is not sent. By reading, the blame is sent once, so a voter that misses it can hand the lead back early, which costs a takeover and no write.
Someone who had not written the change to the test found it at least as strict: its limits and assertions are the same, it passed, and with the blame not sent it failed at the winner's distrust.
