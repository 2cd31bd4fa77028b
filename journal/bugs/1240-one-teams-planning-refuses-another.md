# One team's planning got another team's light queries refused (1240)

**Who found it.** A model's independent test of [the fix of 755](755-planning-before-the-door.md), in one run on crowded cores.

**How it showed.** Beside 100 connections that sent statements which are slow to plan, up to a tenth of another team's small new statements got 53000. Before that fix they had waited 7 s.

**The cause,** by reading. The planners had one queue for all teams, and it narrowed the windows of whoever waited in it.

**The fix.** Teams get the planners' time by their shares. A wait narrows a team's windows only if that team has over 50 ms of planning queued itself.

**Tests.** `PlannerQueueTest`, whose class is new. `one_teams_planning_gets_another_refused.py` says `ok`, but on less crowded cores it also did so without the fix, even at five times its rate. So the fix is not proved on real nodes.

**The cost.** One more lock for each statement that is planned.
