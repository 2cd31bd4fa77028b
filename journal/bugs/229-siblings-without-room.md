# Bug 229: a task whose siblings had no room was never hedged

Found by a model's review of [the fix for a narrow link](222-export-waits-for-a-narrow-link.md), by reading.

**How it showed.** A task of a divided join is overdue by the time of the middle task. If over half of the tasks were declined for lack of room, there was no middle one. A task behind a narrow link then ran until the query's timeout.

**Cause.** `Stragglers` went on waiting for the answers of tasks that had been declined.

**Fix.** Those no longer count. If only one task is left, it is timed by the slowest of the refusals.

**Test.** Two cases of `StragglersTest`, which fail if a refusal is ignored. It was not staged on real processes.

**Cost.** Where all other nodes refuse at once, the last task may run twice after 400 ms, within the budget for hedges. If its stand-in has no room either, the coordinator runs it, as it does the others.
