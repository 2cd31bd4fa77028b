# A few reports that run for minutes got the usual joins refused (932)

**Found** on `repro/lib/scale_model.py`, with the wide mix beside the usual one.

**How it showed.** Over half of the usual joins were refused while no task waited for a core. The short window stood at 64 and was empty. The long one stood at 4, and 20 to 30 joins waited for it. Wide queries ran for 45 to 110 s.

**The cause.** A join that has been slow for a moment counts as long, and among many nodes it is long by its CPU alone. Heavy tasks keep the long window at its least. Light queries get a quarter of a lane's turns, but four queries that do not end leave no turns.

**The fix.** A query that has run for a second, and for eight times the CPU of a waiting one, lends that one its place. A borrowed place is not lent again, so a lane never has more than a window of borrowers. Only a shape of which one query has ended may borrow, and never from its own, so a flood of one shape is held back as before.

| option | why not |
| --- | --- |
| a third lane, or lending, by the shape's mean CPU | A new shape is guessed at 10 ms, and the geometric mean takes a report of 10 s for 24 ms after its first run. Each coordinator learns each shape by itself |
| by the CPU that a running query has used | Only the coordinator's own is known without a lock |
| by the waiting shape's time on the clock | One slow answer would bar the only queries that could correct it |

**Measured** in the simulation of six nodes, with 20 joins a second of 250 CPU-ms beside about 24 reports of a CPU-minute, on four seeds. From 5 s after the last report came, 47 to 88% of the joins were refused before, and none now. Their p99 is 254 to 263 ms. 20 to 25 reports were answered, where 21 to 26 had been.

**What stays.** Joins are still refused in the model, on half of the cores that it is meant for: with [931](931-every-charge-sorts-the-columns.md) mended too, and a wide query every two seconds, 41% over 50 s. Those that begin then take seconds, beside full collections. This change was not timed there by itself. The model overstates that shortage, since each of its nodes has nearly a real node's share of the suppliers, whose dictionary took a twelfth of its heap.

**Tests.** `NoCollapseTest.longQueriesGoOn…` and `AdmissionTest.aWindowFullOf…`. Both fail without it.
