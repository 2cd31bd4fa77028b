# In a flood, the benchmark starved its own writer (759, probably J10)

**Who found it.** A model's independent test of floods, at 5ab525a0.

**How it showed.** With 8,000 connections on one core, `bench` reported no writes and a stall, while another process's writes took at most 0.2 s. Its first bulk had been sent 18.7 s late.

**The cause.** Each connection had a platform thread. Once the generator was slower than the nodes none blocked, and the writer and the meter each got one share of thousands.

**The fix.** Beyond 1,000 connections the threads are virtual. A run in which 1% of the bulks were sent over 4 s late ends with `VOID` and the exit code 4. `reference.py` prints how late requests were sent.

**Tests.** `WindowTest.aRunIsVoidIf…` has the new verdict. **The threads' effect is not shown.** The script needs more than the four busy cores that there were: with longer timeouts, 5ab525a0 said `ok`, and the fix could not be staged, since the cluster itself was slow.

**The cost.** With that many connections, a long answer holds up the clocks of others.
