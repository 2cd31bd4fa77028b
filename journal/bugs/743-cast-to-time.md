# A cast to `time` ran on after its timeout (743)

**Found by** a model's independent test of the clients.

**How it showed.** A dozen of `('1:1' || repeat(' ', 500000) || 'x')::time` each got 57014, and kept every worker for minutes (`cast_to_time_holds_every_worker.py`).

**The cause.** The pattern had ` *(am|pm)? *`, which tries every split of a run of blanks. The JDK's matcher spends no `Effort`.

**The fix.** Both runs are possessive, so the time is linear. The length was not bounded, since PostgreSQL takes any number of blanks there.

**The same elsewhere.** `EveryInputTest` goes through every type, cast, operator and function that the engine lists, with a megabyte of blanks, digits, exponents and brackets in each argument. It measures the thread's CPU time and allocation between checkpoints. It found nothing else: the longest gap was 0.18 s, in a cold JVM. A new type or function is covered without a change to the test.

**Tests.** That one, and `EveryTypeTest` on a real node.
