# Resending a write whose leader fell silent

## The problem

A write that was sent once may be applied at most once. When a leader dies or is paused, the writes on their way to it
are in doubt. With six nodes and an election of about 2 s, a paused leader takes in a third of a second's worth of all
writes before anyone knows better: over 1% of a 30 s window, which is more than we may lose to errors.

## The options

None of these was measured. The choice was made on what each needs.

1. **Answer 5xx.** Right and simple, but it spends the 1% on its own, and pushes the problem to every client.
2. **Ratis's retry cache.** It lasts a minute and is not in snapshots. A leader that restarted would apply the write
   again and say nothing.
3. **A table of request ids in the replicated state.** Always gives an answer, but it must be committed with the shards,
   which commit one at a time, and it grows with the write rate.
4. **Settle it by term, and remember in memory.** Chosen.

## How it works

Each attempt names the term that it is meant for, and takes effect only in that term. A leader is ready only once it
has applied every earlier term. So a later leader knows for certain whether an attempt took effect, provided that its
memory reaches back far enough. The sender says how far: the log index that it knew to be committed before it first
sent. Each copy keeps the outcomes of its last 50,000 writes and knows where that memory begins. If it begins too late,
the client gets a 5xx.

Two details matter. Once any attempt has gone unanswered, a later refusal such as 429 must not reach the client, as the
first attempt may still arrive. And the check on the memory's reach applies to first attempts too, because a first
attempt can be overtaken by its own resend.

## How we know

`ResendSimulationTest` runs the real sender, leader and state machine over a model log. Four bugs were planted by hand:
ignoring the memory, ignoring its reach, a `GET` with no leadership check, and replaying an entry into a shard that had
already committed it. The last one survived the first version of the test, whose checkpoints were never cut short. The
test now commits shards on their own as well, and catches all four.
