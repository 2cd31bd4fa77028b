# Returning with a doubtful disk

## The problem
Raft is safe because a disk keeps what it was given. We promise more: a node may come back with an empty disk, or with
an old copy of it, and nothing on the disk says so. Take three copies. `a` and `c` hold a write, and `b` lags. `c` comes
back old, `a` is down, `c` votes for `b`, and the write is gone. Ratis guards only against a wholly empty log. With the
gate taken out, the simulation loses a committed entry at its second seed.

## The rule as built
Every copy starts **doubtful** and draws a random nonce, which is never stored. Its `Gate` keeps all messages from
Ratis. There are two ways out.

**Admission.** A doubtful copy answers an append with its nonce. The leader commits a marker, necessarily without it,
and then sends the nonce back with the marker's index. The copy takes appends from that term on. When it has applied the
marker it is **trusted**, and only then votes, stands, or answers a term check. The leader drives all this, so the copy
needs no timer, and it does not matter whom its old disk takes for members. New members come in the same way.

**Roll call.** When too few copies are trusted to elect anyone, a copy without a leader asks every voter for its term
and the end of its log. If all answer and its own log is the best, it asks each, itself first, to pledge a term above all
those reported. A pledge makes a copy doubtful under a new nonce, even if it was trusted. With all the pledges, the gate
tells Ratis that it has every vote in that term, and the nonces are admitted at the index of the leader's first entry.
A new group is the case in which all logs are empty; it has no code of its own.

**Every append names the receiver's nonce**, so nothing sent before a restart or a pledge is taken after it. Votes and term checks
name it too, so that [a replaced node that wakes](bugs/02-woken-predecessor.md) counts for nothing.

A lone voter is trusted at once. With two voters, every restart is a roll call.

## Why it is safe
The claim: a committed entry survives as long as one voter's disk still holds the committed log, however many others are
old or empty. A copy can have forgotten two kinds of promise.

- *Acknowledgements.* The marker is appended after the copy started and is committed by a quorum, so the leader is
  current, and whatever was or can still be committed with the copy's old word lies before the marker. The copy has all
  that again before it votes.
- *Votes.* A vote that it forgot may still be on its way to a candidate. That candidate stood before the marker existed,
  and a quorum now has the marker and will refuse it. This is why the marker must be a log entry. A round of term checks
  would do for three voters, but with five the candidate can be the one that was not asked.

In a roll call, each log is frozen from its pledge until a leader admits the new nonce, and nobody pledges to a worse log.
So the winner has everything that any disk has kept. A copy pledges each term once, and the claimant pledges first, so two
cannot win one term.

## Options that were dropped, on paper
- *A roll call as a unanimous Ratis election.* Ratis refuses a candidate that is not in the voter's own configuration, so
  one old disk that has never heard of the best copy would block the group for good (`anOldDiskRemembersOldMembers`).
- *The doubtful copy asks the leader.* It has to know where to ask, and an old or empty disk does not.
- *Reports without pledges.* Two copies with equal logs can each collect everyone's word for the same term.

## What the simulation found
`DoubtSimulationTest` runs the real gate, admissions, roll call and term checks over a plain model of Raft, with 2 to 5
voters, 120 faults a seed, and any disk replaced so long as one keeps the committed log.

I had argued that the first version was safe, and it passed every story on real Ratis. It failed 1 seed in 6,000 (seed
486 at 957b9c9). `a` won term 5 by roll call. `b` restarted and forgot its pledge, `a` lost its disk, and a second roll
call chose term 5 again. Then an append from the first term 5 arrived, and two different entries had one term and index.
That takes only one lost disk. Storing pledges would have mended this story, but not the one in which the disk with the
pledge is old too. Naming the nonce in every append (8235df8) mends both, and costs a new leader one round trip. 12,000
seeds then passed. (Pledges are now stored as well, for [another story](protocol-review.md#a-third-look).) The order of events is now a test of its own in `GateTest`.

Five planted bugs must each be caught: no gate, a marker that is not committed, trust on admission, a roll call of a
majority, and a doubtful copy that confirms a leader. At first two went uncaught in 5,000 seeds. One was planted so badly
that no leader was ever elected. The other needs a deposed leader that has not noticed, and the model resigned too
promptly. With slower resignations and a fault that aims at it, all five are caught within the first few seeds,
and the real rule passes 10,000 seeds of that harder mix (`-Dcutline.seeds`).

The model has no snapshots, which are tested only as single stories on real Ratis. Changes of voters came later, and found
more ([protocol-review.md](protocol-review.md)).

## What Ratis did that I did not expect
These come from reading 3.3.0, except the last.
- A follower's match index only rises, and a refused heartbeat puts the next index back above it, so an idle leader would
  never refill a log that has shrunk. We have our own appender, which resets both when it is shown a nonce.
- A leader elected during a joint configuration writes the new configuration as its first entry, without committing the
  joint one. Swapping a member in one step could then give two quorums that do not meet. We change one voter at a time.
- A voter holds back its reply until its own election has ended, which a silent peer stretches to a whole timeout. Our
  vote requests give up when the copy stops being a candidate.
- A resigning leader holds its lock while it waits for its appenders, and an appender takes that lock to report a higher
  term. A real node that woke from SIGSTOP stood still for Ratis's five-second limit. Ours reports without the lock.

## Limits
- A voter that never returns blocks a roll call. That is promise 7's price, and `forceMembers` is the way out.
- An old disk from a time when the group had one voter would lead alone. The owner of the copies must prevent that. It
  also tells a copy who the members are, so that a set of old voters cannot hold a roll call of their own.
- While voters change, the claim above holds for one lost disk only.
- Ratis lets only a member of both halves of a joint configuration stand. So a leader never removes itself, and holds back
  entries from the member being added or removed ([protocol-review.md](protocol-review.md)). If the leader is the only
  member of both halves and loses its disk just then, the group waits for an operator.
