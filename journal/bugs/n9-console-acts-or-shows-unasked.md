# The console ran a statement unasked, and showed rows under the wrong heading (N8, N9, N15, N16)

**Found by** a model that used the console in Chromium as a new user would.

| how it showed | cause | fix |
| --- | --- | --- |
| N9: a click on a named cut dropped a view | It ran the editor's text, to show the same query at that cut | Pinning runs nothing |
| N15: Esc while a name was being saved still pinned that cut, over an answer from another | Esc released the pin, and the late reply took it again | The dialog stays until its request has ended. Whenever the pin or the answer changes, an answer from another cut is cleared |
| N8: `SET TIME ZONE` and `SET cutline.cut` succeeded and did nothing | Each request is a session of its own | The node refuses them, and names the fields that do the same. The page sends those from then on, and shows them |
| N16: a chart lacked the row of a NULL month, and drew one month for each year | Rows with no place were filtered out. Of several values at a point the first was drawn, under a faint note | Each value is drawn or has a reason, and the rows are named in red. Further columns join the axis if that tells rows apart |
| With no metadata leader the map said "0 shards" | A failed listing was an empty list | It says that it cannot tell |

**Not chosen.** To run the last answered query again on pinning needs the page to tell a query from a change, and `CREATE TABLE AS` would be both. It costs the user one key.
To parse `SET` in the page would be a second parser, with its own idea of quotes and aliases. To delete a cut whose naming was called off could delete one that somebody else had begun to use.
A point with several values gets none of them, since any one passes for the whole, and a sum is wrong for an average.

Chromium closes a dialog on a second Esc whatever the page says, so the dialog is opened again.

**Tests.** Six steps of `ConsoleTest`, from `pinningRunsNothing` to `takesNoFailureForAnEmptyList`. Each was seen to fail on 09c368c4. They hold a request back in the browser, so no order is left to chance.

**Left.** Stop hangs up, and cannot know whether a change was made. It now says so.
