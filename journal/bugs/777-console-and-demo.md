# Six faults of the console and the demo (777, two are open)

**Found by** a model's independent use of the console in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A pinned name that was made again swallowed every answer, and a deleted one stayed pinned | The pin compared ids | It goes by the name, and ends when the page deletes that |
| A reshape's switch was logged as a failover | Leaders were kept by their index's name | The map takes the names as swapped if that explains the leaders better. `_cat/shards` has no uuid |
| Pin and "Name it" were offered for a cut that had gone | The offer never ended | It ends after 25 s |
| The demo left a restarted node running | It knew only the processes that it had started | It reads `cluster.json` again |

**Tests.** `readsANamedCutThatWasMadeAgain…`, `takesNoSwitchForAFailover` and `offersNoCutThatHasGone`, which `ConsoleTest` runs in Chromium, and `DemoTest`.

**Left, and not tried.** Explain says that 0 rows leave a side whose keys go as classes. "Name it" fails while a node is down, since every replica must vouch for an earlier cut, and the page cannot follow the error's advice.
