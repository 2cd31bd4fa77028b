# Bug 42: packet loss at one node aged cuts

**How it showed.** `repro/lossy_node_stalls_cuts.py`, and seed 22 of `promise_check.py`. With 20% of the assembler's packets lost, cuts on sound nodes aged by up to 12 s (promise 6).

**Cause.** Traced on five processes of f5f98ea with real loss, by the kernel's state of each connection and the nodes' logs. TCP waits 200 ms before it sends a lost packet again, and doubles that for each further loss. So most calls are prompt,
and now and then one connection stands still for seconds: during a cut of 4.9 s, both control connections to one leader had backed off to 1.7 s. A cut needs every such connection, several times over.

The lossy node should have lost its leads. But a follower took them only while it and its fellow both found six of eight pings slow, and connections stall at different moments. In six spells at 20% nobody did.
At 30 to 60% somebody did within 3 s. Detours came and went within half a second, since the other links were no better.

**Fix.** A follower counts the *stalls* of its pings (`Stalls`). It takes the lead if its link to the leader and its fellow's have each stalled in the last 4 s, three times in all, and their own link has not, either way, and is prompt.
Where nearly all its other links have stalled in the last 45 s, it takes more. A node whose link stalls is handed no lead.

[An earlier attempt](refused-work.md) counted stalls too, and took the lead from nodes that were only busy. So each node now measures its own pauses (`Pulse`), by calling itself on the pings' thread every 50 ms, and tells their sum
in each reply to a ping. Only what the pauses at both ends do not explain is a stall. In a run of five starved nodes on four cores, pings between sound nodes took up to 1.2 s, and in the 45 s of it that were read, none was counted.

**Test.** `LossyNodeTest`, over a model of TCP's backoff. Without the fix it fails at 10% loss, and so does `StallsTest`; at higher rates the model lets the old rule pass. With the fix but no pulse, its busy nodes lose their leads.

On real processes and busy cores the script's seven spells gave cuts of at most 2.8 s, and the assembler was replaced in each. On f5f98ea it was replaced in none of six, whose oldest cuts were 3.0 to 6.6 s.
A first version of the rule gave 1.0 to 4.9 s in eleven spells of 10 to 60% loss. Seed 22 was begun on a later version, and ended unjudged after four faults, as its cores were too few. In it one follower took eight leads from sound nodes,
most likely on the word of the lossy one. That is why the fellow's link must be prompt, which `StallsTest` guards.

`TakeoverTest` failed once meanwhile, for [a reason of its own](bug-new-lost-takeover.md).

**Cost.** Each node that shares a group calls itself 20 times a second. The reply to a ping has two more fields, which older nodes skip; beside those only the old rule holds. Where every link loses packets, chance now and then
singles out a leader: in simulation, with 0.1 to 5% loss everywhere, four groups changed leaders 3 to 24 times in ten minutes. The allowance for usual stalls has been doubled since, and `LossyNodeTest` bounds that.

**Left.** The rule takes a second or two, and longer where cores are short, since pauses hide short stalls. A long stall that comes first can still age a cut beyond 5 s. For 45 s after a node's other links have all been lossy, as among three nodes
after the same fault at another, its count must be so high that in effect only the old rule holds. Seed 512 ran on six machines, and was not run again.

**Attacked.** Someone else looked for sound nodes that lose their leads. Five processes on three cores had seven spells of 10 to 60% real loss at the assembler, and a minute and a half beside twelve busy loops. Every takeover
was from the lossy node, no query failed, and the oldest cut was 2.8 s. The load was light, and seed 22 was not run. In 120 simulated runs, with 5 to 80% loss at each node in turn, the lossy node lost all its leads, no other lost any, and no cut aged 5 s.

The test of uniform loss allows five takeovers, where two happen, and 42 without the allowance for usual stalls. Its bound is for 0.5% only: at 2% there were up to nine in two minutes, with cuts under 3 s. At 5% on every link there
were none in those minutes, and cuts aged 5 s.
