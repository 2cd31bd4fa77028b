# Bugs, by the rule that each broke

Each entry says how a bug showed, its cause, the fix, its test and its cost. Those with numbers were found by checks of f5f98ea and, from 101 on, of fd08bf64 and later builds, or while fixing their findings,
and `repro/run_all` takes those numbers. The ones that are still open are among the [known issues](../../docs/known-issues.md).

Three entries look across many of them: [what deletes data](../what-deletes-data.md), [the refused work](../refused-work.md) and [what the fixes cost](../what-the-fixes-cost.md).

## An acknowledged write is on two disks, and nothing deletes it on a guess

Data is deleted only on positive evidence. A missing entry, a failed read or a silent node is no such evidence.

- 1: [Full disks lost acknowledged writes](01-full-disks.md)
- 3: [Accepting a loss deleted replicas that were still opening](03-override-deletes-intact-replicas.md)
- 5: [One flipped byte dropped every later write](05-flaw-in-the-last-log-file.md). *Its rest is closed in [known-losses](../known-losses.md).*
- 8b: [An accepted loss allowed writes to one disk for good](08b-one-disk-after-an-accepted-loss.md)
- 8e: [A new log file under an old name was not synced into its folder](08e-unsynced-name.md)
- 123: [A late message ended a move, and the only replica was dropped](123-late-settle.md)
- 126: [Deleting one snapshot freed the files of the others](126-empty-listing.md)
- 127: [Beside a drain, a new index acknowledged writes on one disk](127-drain-and-one-disk.md)
- 131: [One bad byte in a single node's metadata ended the cluster](131-flaw-in-only-metadata.md)
- 134: [Salvage dropped sound segments and logged writes](134-salvage-drops-sound-writes.md)
- 135: [The only copies of some writes were deleted](135-given-up-replicas-deleted.md)
- 136: [A restored replica passed for empty](136-restored-replica-passes-for-empty.md)
- 139: [A folder's failed sync was taken for success](139-failed-sync-of-a-folder.md)
- 186: [Salvage dropped conditional writes to sound documents](186-salvage-miscounts.md)
- 206: [`import` deleted documents whose upserts had been confirmed](206-import-takes-back-acknowledged-upserts.md)
- 211: [`import` deleted documents that it never wrote](211-import-deletes-what-it-never-wrote.md)
- 226: [A commit after a failed flush doubled rows, and other leads on lost data](226-leads-on-lost-data.md)
- 233: [A deletion of snapshots took those that it excluded](233-snapshot-deletion-ignores-exclusion.md)
- [Metadata that had lost entries made nodes delete the only copies](forgotten-replicas.md)
- [An empty group took the place of one whose start the metadata had forgotten](forgotten-start.md)
- [A growing cluster forgot an index that had three replicas](metadata-on-one-disk.md)
- [A node that missed one survey looked drained](paused-node-looks-drained.md)
- [A leader's rotten file destroyed its follower's sound state](rotten-snapshot.md)
- [One lost disk could lose writes while two voters became three](third-voter-unheard-of.md)
- N2, 441: [One stale "no such file" during a sweep destroyed a snapshot](n2-stale-name-destroys-a-snapshot.md)
- [A named cut that the metadata had forgotten did not protect its index](forgotten-cut-does-not-protect.md)
- 500: [`accept-data-loss` gave up a node that was just joining](500-joining-node-taken-for-gone.md)
- 703: [A reshape undid an acknowledged `number_of_replicas`](703-a-reshape-undid-replicas.md)
- 705: [After `accept-metadata-loss` the name stayed on a deleted index](705-the-name-stayed-on-a-deleted-index.md)

## A replica that is in doubt has no voice

A node may return with an old disk, an empty one or a twin. It votes and answers only once it has shown that it lacks nothing.

- 2: [A replaced node that wakes voted beside its replacement](02-woken-predecessor.md)
- 4: [A sole seed with an old disk acknowledged writes that were lost](04-sole-seed.md)
- 8d: [`init` could found a second cluster](08d-second-cluster.md)
- 35: [A refused twin left the real node unreachable](35-twin-steals-address.md)
- 128: [A replaced process at the same address went on acknowledging writes](128-two-processes-at-one-address.md)
- 132: [An unreadable sector was never taken for damage](132-unreadable-sector.md)
- 171: [A single node that grew at a new address closed its indices](171-growing-at-a-new-address.md)
- 190: [An unreadable `raft-meta` was not taken for damage](190-unreadable-vote.md)
- [A former voter could become a second leader](former-voter-elected.md)
- [A wiped replica was told by a snapshot that it was the only voter](snapshot-says-alone.md)
- [A node that was paused answered without a field that had been added](woken-node-misses-field.md)
- [A mark that could not be looked up passed for a blank's (296)](../replica-life.md)
- 1021: [New replicas that misread the log outvoted the right ones](1021-new-replicas-outvote-the-right-one.md)
- 1020: [Joins stay wrong after a replica that differed has been rebuilt](1020-wrong-joins-outlast-a-rebuild.md)

## A loss is never silent

What is known to be lost stops the index, and its numbers and names are not used again.

- 8a: [Two lost disks were a silent loss](08a-two-lost-disks.md). *Continued in [known-losses](../known-losses.md).*
- 10: [New writes hid a loss, and cached queries went on counting the lost rows](10-lost-numbers-used-again.md)
- 11: [A field that the metadata forgot read as garbage when it was added again](11-forgotten-field.md)
- 15a: [Two accepted losses of the metadata gave the same cut ids](15a-two-losses-of-metadata.md)
- 200: [After a salvage, a stale `if_seq_no` won](200-salvage-reuses-numbers.md)
- 224: [After `rejoin`, rebuilt groups stayed red and health named no command](224-rejoin-leaves-groups-red.md)
- 265: [Health explained neither a drain that cannot end nor a wait for seeds](265-health-while-shrinking.md)
- 268: [Salvage was silent about a damaged log entry](268-salvage-silent-about-its-log.md)
- [`accept-metadata-loss` can bring back a deleted user](metadata-loss-brings-back-user.md)
- N5: [`salvage` exited with 0 after passing over damage](n5-salvage-exits-with-0.md)
- [Witnesses forgot what old disks then lost (367, 368)](367-witnesses-forget.md)
- 410: [An only replica that had gone back answered while its witness was silent](410-the-only-witness-is-silent.md)

## A node that is cut off stops before anyone acts without it

Every right is a lease, and every override waits that lease out.

- 8c: [Cut-off nodes take writes to an index whose deletion was forced](08c-forced-deletion.md)
- 15b: [A suspended machine's cuts and lease did not age](15b-suspended-machine.md). *Partly reversed in [second-clock](../second-clock.md).*
- 17: [A deleted user, or an old password, kept its rights in a request that it had begun](17-held-requests.md)
- 18: [A deleted user read and wrote on a cut-off node, with no time limit](18-users-on-a-cut-off-node.md)
- 37: [Accepting the metadata's loss could half succeed](37-metadata-loss-half-accepted.md)
- 137: [Two changes of history at once ended or split the cluster](137-two-changes-of-history-at-once.md)
- 182: [A user who is made again keeps the old password on a cut-off node](182-remade-user.md)
- 218: [A deleted user's connection kept its rights on a cut-off node](218-cut-off-node-goes-by-old-users.md)
- 248: [A deletion through an alias, and a cursor on the catalog, outlasted a `REVOKE`](248-work-outlasts-a-revoke.md)
- 706: [Nodes that were suspended together used lapsed leases](706-suspended-nodes-use-lapsed-leases.md)
- [Voters that `accept-metadata-loss` gave up acknowledge changes that are then undone](given-up-metadata-voters.md)
- [An override that was paused dropped writes that came after it](late-force.md)
- [A node that was given up woke and acknowledged writes](loss-notices.md)
- [A newcomer ended a deletion for a forgotten node of its name](forgotten-node-during-a-deletion.md)
- [`accept-metadata-loss` split a cluster whose majority was only cut off (K10)](k10-override-beside-a-majority.md)
- [Cut-off nodes admitted a deleted user on the word of a group that had gone (K30)](k30-former-groups-vouch.md)
- 1201: [Without the voters, some requests never got their reply](1201-requests-hang-without-the-voters.md)
- 1202: [Without the voters, an alias held up its bulk for 24 s](1202-alias-holds-up-a-bulk.md)

## A request that has failed never takes effect after a later one

That goes for one whose client has hung up too, and for changes to the metadata.

- 121: [A request that had failed was applied over later ones](121-late-requests.md)
- 122: [A deletion that its client gave up removed the next index of that name](122-abandoned-delete.md)
- 189: [Requests whose client had hung up undid later ones](189-abandoned-requests.md)
- 193: [A write that got 503 took effect after a later read](193-failed-write-after-a-read.md)
- 201: [An abandoned `DELETE` deleted the next snapshot of that name](201-abandoned-delete-of-a-snapshot.md)
- 237: [Later writes passed an update that got 429](237-refused-update-is-passed.md)
- 260: [A bulk's write passed one that had failed under an alias](260-write-passes-one-that-failed-under-an-alias.md)
- 267: [A large write whose client had hung up waited for room, and undid a later one](267-abandoned-write-at-the-gate.md)
- 269: [A leader logged writes out of the order in which they came](269-writes-logged-out-of-order.md)
- 286: [A bulk that brought a new field forgot its client](286-bulk-with-a-new-field-forgets-its-client.md)
- 845: [A restored index meets a condition on another version, so an acknowledged write is replaced](845-restore-meets-a-stale-condition.md)
- [A resent change to the metadata was applied again after 4,096 others](metadata-change-applied-twice.md)

## No order of events rests on a clock

Any clock may jump or stop, the monotonic one too.

- 138: [Steps of a wall clock ended tombstones early](138-clock-steps-end-tombstones.md)
- 231: [After a jump of its sender's clock, a failed write replaced a later one](231-clock-jump-keeps-a-failed-write-alive.md)
- 232: [An old named cut was said to be 1 ms old](232-named-cut-looks-fresh.md)
- 239: [A jump of one clock ended the wait for other nodes' leases](239-clock-jump-ends-leases.md)
- 240: [A jump of one clock ended recent cuts on the other nodes](240-one-clock-ends-recent-cuts.md)
- 252: [A leader whose clock had stood still took a failed write](252-suspended-leader-takes-a-failed-write.md)
- 253: [A deposed leader whose clock had stood still granted leases](253-suspended-leader-grants-leases.md)
- 261: [A leader's time could run backwards](261-leader-time-ran-backwards.md)
- 276: [An answer was older than `max_staleness` allowed](276-age-over-max-staleness.md)
- 371: [A node whose clocks stood still understated a cut's age](371-standing-clock.md)
- 412: [With every clock stopped, a failed write appeared after a later `GET`](412-failed-write-after-a-read-with-no-clock.md)
- 440: [Two guests of one host vouched for each other's clocks](440-neighbours-stop-together.md)
- 723: [A jump of two keepers' clocks gave a key two cuts](723-clock-jump-gives-a-key-two-cuts.md)
- [Two clock faults that cancel can tear a cut (K16)](k16-clock-faults-that-cancel.md)
- 1000: [Suspended nodes that were most of the voters hid a cut's age](1000-suspended-voters-hide-a-cuts-age.md)
- 1200: [One voter's slow clock made keyed queries fail](1200-one-slow-clock-fails-keyed-queries.md)

## A read has one cut, and a name means what it meant then

Every page, retry and second run reads the same numbers, the same indices and the same fields.

- 103: [A node with a new cut and an old mapping deleted what it should have spared](103-cut-ahead-of-its-mapping.md)
- 108: [Pages at one cut lost the hits of an index](108-pages-lose-an-index.md)
- 109: [A cursor gave the rows of a later cut](109-cursor-at-a-later-cut.md)
- 110: [A name had two meanings in one transaction, or at one named cut](110-name-with-two-meanings.md)
- 181: [A page gets 409 at the id of a cut with two names](181-two-names-of-one-cut.md)
- 184: [Names meant other indices at a named cut (184, 185)](184-names-at-a-named-cut.md)
- 195: [Pages lost an index that their node had never seen](195-names-in-a-gap.md)
- 198: [A restarted node refuses a pattern at an earlier cut](198-restarted-node-refuses-a-pattern.md)
- 199: [A new assembler's first cuts refused aliases](199-first-cuts-of-an-assembler.md)
- 202: [Naming a recent cut gave a pattern fewer hits at it](202-naming-a-recent-cut.md)
- 203: [After a restart, the id of a named cut was refused](203-id-of-a-named-cut.md)
- 214: [A statement changed its meaning within `REPEATABLE READ`](214-fields-and-views-in-a-transaction.md)
- 216: [A transaction from before an accepted loss cost later ones their cut](216-void-cut-hides-later-leases.md)
- 273: [A cursor's second run listed a later catalog](273-second-run-reads-a-later-catalog.md)
- 274: [A second run still listed later indices through `cutline.cuts`](274-second-run-reads-later-cuts.md)
- 520: [One cut key read two cuts, or an old one](520-one-key-two-cuts.md)
- 660: [A cut key went back to an older cut](660-a-key-goes-back.md)
- 711: [A later page of a scroll meant something else than the first](711-a-later-page-meant-something-else.md)
- 721: [A cut key in a comment was ignored, and a role's key took a connection back](721-cut-keys-ignored-or-backwards.md)
- 724: [The console charted a total in the wrong month, and named a cut without a table](724-console-month-and-name.md)
- 800: [A join lacked a write whose refresh had succeeded](800-join-lacks-a-refreshed-write.md)
- 801: [Under a role's cut key, a moved alias or a new index failed the members' queries](801-role-key-fails-after-an-alias-moves.md)
- 824: [A scroll's later pages searched for another term](824-scroll-changes-a-number.md)
- 844: [A restored view read another index](844-restored-view-reads-another-index.md)
- 883: [A cut key in a comment reached other statements, and a remark failed its query](883-keys-in-comments-reach-other-statements.md)
- 882: [Under a role's cut key, a transaction still gets 40001 for a moved alias or a new index (the rest of 801)](882-role-key-fails-a-transaction.md)
- 1002: [A transaction that began near a reshape's switch got 40001](1002-transaction-at-a-switch.md)

## A node that may be behind asks before it describes or denies

What one node has acknowledged holds on all, even on one that has just woken.

- 112: [A woken node answered 404 for a name that exists](112-woken-node-says-404.md)
- 183: [A woken node mapped a new index's field by the deleted index's rules](183-fields-for-a-deleted-index.md)
- 194: [`_count` and `GET` of an alias missed an acknowledged document](194-alias-misses-a-new-index.md)
- 196: [The SQL catalog lacked an acknowledged index](196-catalog-lacks-an-index.md)
- 196: [`_count` without a query missed acknowledged writes](196-count-misses-writes.md)
- 217: [A woken node typed a new field by the old dynamic templates](217-fields-typed-by-old-templates.md)
- 220: [A node that was just cut off denied what others had acknowledged (220, rest of K23)](220-old-descriptions.md)
- 250: [A node that had been paused refused a restored index](250-woken-node-misses-the-end-of-a-restore.md)
- [A node without a lease named a deleted index (rest of K23)](k23-names-without-a-lease.md)

## An answer is PostgreSQL's, or an error

A rewrite may change the cost of a query, but not its rows, its types or its errors. A search's answer is likewise OpenSearch's.

- 9: [Two copies of one input disagreed](09-copies-that-disagree.md)
- 13: [SQL that differed from PostgreSQL in silence](13-sql-differs-from-postgres.md)
- 14: [Guarded subqueries failed for rows that never reached them](14-guarded-subqueries.md), and [a second run in place of more guards](../second-runs.md)
- 50: [The index out of bounds in a divided join](50-divided-join.md)
- 101: [A large join repeated or lost rows](101-drained-inner-scan.md)
- 102: [A join with LIMIT gave rows twice](102-second-try-repeats-rows.md)
- 104: ["Delete March in New York" deleted February](104-months-without-a-zone.md)
- 105: [A subquery read an inner field for an outer table's column](105-field-captures-outer-column.md)
- 106: [Searches matched what OpenSearch spares](106-searches-that-meant-something-else.md)
- 111: [A sorted input lost its order](111-sorted-input.md)
- 113: [A histogram in CET had no summer time](113-histogram-in-cet.md)
- 161: [Listed SQL failed, or did not end](161-listed-sql-fails.md)
- 205: [Some open recursions ran until the timeout](205-open-recursions.md)
- 215: [Leads on wrong answers in SQL and searches](215-leads-on-wrong-answers.md)
- 230: [Dates with a zone's name were stored as other instants](230-zone-names-shift-dates.md)
- 238: [`IN` with a real in its list rounded the column](238-list-of-reals.md)
- 243: [asyncpg read values under the wrong columns when an alias moved](243-asyncpg-reads-the-wrong-columns.md)
- [An aggregate over a `WITH` query was taken for an outer query's](aggregate-over-with-query.md)
- [`= ANY (ARRAY[…])` was typed like `IN`](array-typed-like-a-list.md)
- [`count(j.*)` over a join with an alias was short](count-of-an-aliased-join.md)
- [A `real` or `char(n)` parameter was taken for a double or a text](declared-parameters.md)
- [An object that was joined to text gave its number](object-names-in-text.md)
- [A subquery in a list after `IN` had no say in the list's type](subquery-in-a-list.md)
- [Buckets differed from OpenSearch's](buckets-unlike-opensearchs.md)
- [A new field kept a statement from its second run (part of K59)](k59-new-field-stops-a-second-run.md)
- [`n::oid` and `n::regtype` were one key of `GROUP BY` (rest of K20)](k20-casts-to-objects-as-keys.md)
- [Text with a zero byte was sent as it is (N12)](n12-zero-byte-in-text.md)
- [A prepared statement's literals moved with the session's zone](316-prepared-literals-move.md)
- [A late field turned values into NULL (N3)](../late-fields.md#values-that-do-not-fit-n3)
- 521: [A computed subscript of `indkey` counted from 1](521-vectors-count-from-one.md)
- 712: [A late field and an update guessed at an ambiguous date](712-guessed-dates.md)
- 719: [`WITH TIES`, `json_agg`, `random()` and `similarity` differed from PostgreSQL](719-new-sql-unlike-postgresql.md)
- 720: [Before `finish-upgrade`, a request for Unicode's letters was answered by ASCII's](720-unicode-before-the-upgrade-ends.md)
- 722: [`pg_stat_statements` lost calls, from five nodes on](722-statement-statistics-lose-calls.md)
- 775: [Early totals overflowed on rows that the query leaves out](775-early-totals-overflow.md)
- 804: [A late nested field passed over documents that do not fit](804-late-nested-field-passes-over-documents.md)
- 840: [After a restore, a value that does not fit was NULL in silence](840-always-dynamic-hides-misfits.md)
- 821: [A rollback undid a pipelined `DISCARD ALL`](821-rollback-undoes-discard-all.md)
- 822: [A `char(n)[]` parameter kept its padding](822-padded-array-parameter.md)
- 884: [More uses of `random()` differ from PostgreSQL, and one `row_to_json` was newly refused](884-random-and-row-to-json.md)
- 825: [`set_config` and an application's own settings read otherwise than in PostgreSQL](825-own-settings.md)

## A request is honoured whole, or refused

Nothing is dropped or guessed, and what the manual supports works.

- 6: [Loading a file changed values and dropped rows](06-load-changes-rows.md)
- 7: [Commands acted on another cluster or folder](07-commands-on-another-cluster.md)
- 12: [Parts of a request were dropped in silence](12-request-parts-dropped.md)
- 15c: [`refresh=wait_for` gave up in silence](15c-refresh-gives-up-in-silence.md)
- 48: [Supported requests failed](48-supported-requests-fail.md)
- 107: [Layered templates lost their `dynamic_templates`](107-layered-dynamic-templates.md)
- 114: [Settings were taken and ignored, and rare statements differed](114-settings-taken-and-ignored.md)
- 130: [`load` doubled, dropped or changed rows, and exited with 0](130-load-doubles-drops-or-changes-rows.md)
- 161: [One unmapped field failed a whole `_msearch`](161-one-search-fails-all.md)
- 173: [OpenSearch's high-level client was refused](173-high-level-client.md)
- 197: [Two legacy templates refused every write to a new index](197-legacy-rules-of-one-name.md)
- 209: [`load` counted totals, doubled wide rows and dropped digits](209-load-still-doubles-or-rounds.md)
- 234: [A pattern was taken for a name that nothing has](234-patterns-taken-for-missing-names.md)
- 235: [Kafka Connect's sink died on a new topic, if it had several tasks](235-second-sink-task-dies.md)
- 236: [The first rollover of an alias ended Kafka Connect's sink](236-rollover-ends-the-sink.md)
- 244: [After a new field, postgres.js failed `SELECT *` for good](244-postgres-js-fails-for-good.md)
- 308 to 310: [Commands that succeeded without doing what was asked](308-commands-that-did-not-do-it.md)
- 366: [A REVOKE on a pattern left its views, aliases and nested tables readable](366-revoked-pattern-reads-a-view.md)
- 373: [A secured SQL port took no login](373-secured-port-takes-no-login.md)
- 704: [`load` of actions or hits had less than the file](704-load-lost-parts-of-a-bulk.md)
- 713: [`admin reshape --type at=date_nanos` moved every date to 1970](713-a-new-type-moved-dates.md)
- 714: [A value that did not fit became NULL at the switch](714-a-misfit-became-null-at-the-switch.md)
- 715: [`load` applied an update with an upsert twice](715-load-applied-an-upsert-twice.md)
- 716: [`load --date-format` stored other instants than the file's](716-load-shifted-times-with-a-zone.md)
- 717: [`load` read dates cell by cell, and kept JSON's usual times as text](717-load-read-a-column-by-anothers-format.md)
- 718: [`load` made one element of an array, took a total for a row, and ignored a format](718-load-took-an-array-or-a-total-as-it-came.md)
- 772: [A revert kept the reshape's sub-field](772-a-revert-kept-a-sub-field.md)
- 773: [Once a revert was called off, the old index was never deleted](773-a-called-off-revert-kept-the-old-index.md)
- 774: [Health named a command that does not exist](774-health-named-a-command-for-a-hidden-index.md)
- 776: [A reshape revived deletes that had expired](776-a-reshape-revived-expired-deletes.md)
- 779: [A scroll gave 30 s where five minutes were asked](779-a-scroll-ignored-its-time.md)
- 802: [A named cut and a new field failed at a reshape's switch](802-requests-fail-at-a-switch.md)
- 820: [An open connection kept its role's old timeout](820-open-connection-keeps-an-old-timeout.md)
- [asyncpg could not connect](encoding-in-quotes.md)
- [A new field failed the queries that were under way](field-fails-queries-under-way.md)
- [After a new field, a JDBC connection failed `SELECT *` for good](jdbc-statement-fails-for-good.md)
- [`cluster stop` missed the nodes of a start that was killed](killed-start.md)
- [A waiting request got 503 when a loss was accepted in its index](call-across-an-accepted-loss.md)
- [K57: health was red for a moment while groups moved](k57-red-in-a-hand-over.md)
- [K60: a bulk within the stated size was refused](k60-large-bulk-is-refused.md)
- [On busy cores, a build went on untrained](training-takes-half-a-recording.md)
- [A REVOKE revoked nothing, and a GRANT gave nothing (N1, N14)](n1-revoke-revokes-nothing.md)
- [A refresh succeeded though a node never confirmed its cut (N7)](n7-refresh-passes-over-a-node.md)
- [SET over HTTP succeeded and did nothing (N8)](n8-set-over-http.md)
- [The console ran a statement unasked, and showed rows under the wrong heading (N9, N15, N16)](n9-console-acts-or-shows-unasked.md)
- [`load` exited with 0 and did less than the file said (N10, N11, N13)](n10-load-succeeds-with-less-than-the-file.md)
- [Changes and waits were acknowledged and not made](317-acknowledged-and-not-made.md)
- 777: [Six faults of the console and the demo](777-console-and-demo.md)
- 778: [A strict index took a number for an object with no fields](778-value-for-an-empty-object.md)

## A write is refused before it is logged, or not at all

Every replica applies what is logged, with the same result, and what is refused leaves no trace.

- 133: [One document closed its index for good](133-one-document-closes-its-index.md)
- 187: [Salvage replayed the log by today's mapping](187-salvage-by-a-later-mapping.md)
- 251: [Values that were not written, or not yet, gave dynamic fields their types](251-unwritten-values-type-fields.md)

## A copy is whole, or says that it is not

A snapshot, backup, restore or import outlasts passing faults, and nobody reads its index before it is filled.

- 124: [A backup could not be restored if a nested field had `dynamic`](124-backup-of-nested-rule.md)
- 125: [A backup's mapping was older than its cut](125-backup-older-than-its-cut.md)
- 129: [`import` skipped documents of a shrunk index, and brought back deleted ones](129-import-skips-or-revives-documents.md)
- 140: [Snapshots and backups lost views, the order of columns, digits and line breaks](140-copies-lose-views-and-details.md)
- 158: [A restore failed for good, or hung, after passing faults](158-restore-fails-after-passing-faults.md)
- 210: [A pattern passed over an index that was being restored](210-pattern-passes-over-a-restore.md)
- 212: [Two restores took one alias, and a deletion took a restore's files](212-restores-race-their-rivals.md)
- 213: [`restore` went by its index's name](213-restore-goes-by-name.md)
- 241: [Two brief outages failed the restore of an index that had only waited](241-waiting-index-fails-its-restore.md)
- 246: [Beside writers, `import` exited with 0 though the copy was wrong](246-import-succeeds-with-a-wrong-copy.md)
- 249: [One reply of S3 that was cut short failed a snapshot or its deletion](249-cut-reply-of-s3-is-not-retried.md)
- 259: [A snapshot took an index that `cutline restore` had half filled](259-snapshot-of-a-half-restored-index.md)
- 264: [A restore dropped a view over an alias in silence](264-view-over-a-taken-alias.md)
- 306, 307: [`adopt` took other replicas for the deleted index](../adopt.md#two-holes-in-the-first-proof)
- 370: [`adopt` took stale replicas for a majority](370-adopt-vouches-for-stale-replicas.md)
- [A snapshot that was listed as failed turned into a success](failed-snapshot-turns-to-success.md)
- [The half-filled index of a failed restore answered queries](half-restored-index-answers.md)
- [A snapshot was a success, and could not be restored](snapshot-rests-on-a-damaged-piece.md)
- [`import`, `backup` and `restore` left something out, and succeeded (N4, N6)](n4-copies-that-lack-something-succeed.md)
- 420: [A first load stopped when it lost one reply](420-first-load-lost-its-reply.md)
- 702: [After a reshape, a backup could not be restored](702-a-reshape-spoiled-backups.md)
- 707: [`adopt` vouched for a reshape's half-filled copy](707-adopt-vouched-for-a-hidden-copy.md)
- 746: [One wide document stopped the feed, or a reshape](746-a-wide-document-stopped-the-feed.md)
- 747: [Busy documents kept the feed from other shards' changes](747-busy-documents-starved-the-feed.md)
- 748: [With 16 named feeds a reshape never copied](748-named-feeds-stopped-a-reshape.md)
- 842: [A backup failed if a reshape to fewer shards switched as it began](842-backup-fails-at-a-switch.md)
- 1120: [A backup lacked deletes if a reshape switched and reverted within it](1120-backup-takes-another-indexs-tombstones.md)
- 1121: [A reshape that changed an option compared none of that field's values](1121-a-new-option-excused-every-change.md)
- 1122: [A view whose index was gone made every restore exit with 1](1122-an-orphaned-view-failed-every-restore.md)
- [`adopt` vouched for an old side once its index's deletion was forgotten (J3)](j3-adopt-vouches-for-a-forgotten-side.md)

## Memory is charged before it is taken

Whatever a client can make large or many is charged to the memory pool.

- 22: [A few legal documents ended every node, and again at every start](22-wide-documents-end-every-start.md)
- 24: [Regular expressions were compiled outside the memory pool](24-regex-memory.md)
- 27: [Ordinary writes ended nodes](27-ordinary-writes-end-nodes.md)
- 28: [A few hundred idle cursors ended a node](28-idle-cursors.md)
- 29: [One statement ended its coordinator](29-copies-of-a-statement.md)
- 30: [What a connection kept was charged to nothing](30-what-a-connection-keeps.md)
- 31: [A memtable counted its index of terms again at every write](31-memtable-counted-its-index-again.md)
- 32: [Some memory was charged to nothing](32-memory-charged-to-nothing.md)
- 151: [A filter on a nested field ended nodes, and again at every start](151-nested-rows-end-nodes.md)
- 152: [One `_mget`, or two filtered `GET`s, ended a node](152-source-filters-end-a-node.md)
- 153: [Thirty empty indices ended nodes, and again at every start](153-large-mappings.md)
- 245: [Small log entries slowly fill the heap](245-small-entries-fill-the-heap.md)
- 254: [Small updates ended a held cut beside large documents](254-small-updates-end-a-held-cut.md)
- 258: [Idle sessions kept their last query's rows](258-idle-sessions-keep-rows.md)
- 262: [One lost shard made other indices keep all their superseded rows](262-lost-shard-makes-others-keep-everything.md)
- 270: [A lost shard made the others of its index keep all their superseded rows](270-lost-shard-makes-its-siblings-keep-everything.md)
- 400: [After a reload by alias, the old join index kept its memory for good](400-deleted-origin-keeps-its-join-index.md)
- 731: [One join by another key stopped all the usual joins](731-one-join-stops-all.md)
- 732: [A reload or reshape of the small side stopped the joins and ended nodes](732-new-edition-stops-joins.md)
- 733: [A shortage of columns became a standstill](733-shortage-of-columns.md)
- 734: [A key that many suppliers share turned the join index off](734-shared-key-turns-off-the-index.md)
- 741: [One cast to `jsonb` ended every node](741-jsonb-exponents.md)
- 742: [About a hundred `PREPARE`s through a driver ended a node](742-prepare-through-a-driver.md)
- 841: [The first flush of many wide indices stopped a node's queries](841-wide-indices-stop-queries.md)
- 880: [Open portals of an `EXECUTE` ended a node](880-arguments-of-execute.md)
- 881: [A parsed `EXECUTE` kept its statement's columns uncharged](881-parsed-execute-keeps-columns.md)
- 900: [`_mget`s of missing indices with long names ended the node](900-mget-keeps-unknown-names.md)
- 901: [Two dashboards that take turns drop the only join index](901-two-dashboards-drop-the-join-index.md)
- 902: [On busy cores, half-sent requests hold up whole ones](902-half-sent-requests-hold-up-whole-ones.md)
- 903: [At real size, a node that returns stalls other nodes' joins](903-a-returning-origin-stalls-joins.md)
- 950: [Bulks that arrived slowly got 429, with no flood](950-slow-senders-get-429.md)
- 930: [After ten quiet minutes, a few queries took the main join index apart](930-a-quiet-spell-costs-the-join-index.md)
- 931: [On a full heap, every charge of a query sorted all cached columns](931-every-charge-sorts-the-columns.md)
- 932: [A few reports that run for minutes got the usual joins refused](932-reports-fill-the-long-window.md)
- [A wide mapping in many shards ended a node](fields-of-many-shards.md)
- [A flood of reads of a middling document ended its leader](narrow-reads.md)
- [Plans, explanations and errors were far larger than their statements](plans-larger-than-statements.md)
- [Many reads of one wide document ended nodes](reads-of-a-wide-document.md)
- [A query could be refused memory while idle cursors still held it](room-taken-by-a-rival.md)
- [A join on many keys ended its node](wide-self-join.md)
- [K26 and K33: what sessions keep could leave queries no memory](k26-statements-fill-the-memory.md)
- [A held cut was lost in restarts, or ended its node](k65-held-cuts.md)
- 1040: [A few dozen `GET /_mapping` at once ended a node](1040-listings-end-a-node.md)
- 1042: [A join with a nested table needed a whole document's rows in memory](1042-a-page-held-a-whole-document.md)
- 1043: [Beside many wide indices, drivers cannot list one table's columns](1043-catalog-of-wide-indices.md)
- 1140: [Small join indices were built and dropped again and again](1140-small-projections-rebuilt-in-turn.md)
- 1141: [Ending a reshape after a pause in the joins dropped the join index](1141-shared-rows-went-with-their-origin.md)
- 1142: [A restarted node with no saved rows stayed `waiting` until joins came](1142-a-restored-index-waited-for-joins.md)
- 1143: [One very busy key denied running sums to a whole join index](1143-a-busy-key-denied-running-sums.md)
- [A burst of changes to the small side got joins refused (J19)](j19-a-burst-got-joins-refused.md)

## Work can be stopped, and overload is refused at the door

No statement, flood or cold node may cost other clients their answers.

- 20: [Values that were chosen to collide stopped writes and queries](20-colliding-values.md)
- 23: [The warm-up repeated fatal and runaway queries](23-warm-up-repeats-harm.md)
- 25: [Statements that had timed out kept their cores](25-expressions-cannot-be-stopped.md)
- 26: [Planning could not be stopped, and two statements blocked it for a node](26-planning-cannot-be-stopped.md)
- 43: [Floods of writes that went round the door](43-floods-of-writes.md)
- 44: [Cold nodes refuse, or begin late, a load that they bore before](44-cold-nodes.md)
- 50: [Replicas that were all overloaded failed queries as if they were lost](50-overloaded-replicas.md)
- 59: [Near capacity, a returning node gets other nodes' queries refused](59-returning-node-near-capacity.md)
- 154: [All values of two bytes had one hash](154-two-byte-values.md)
- 159: [Searches escaped their timeouts and their role's limits](159-searches-escape-limits.md)
- 208: [`_delete_by_query` outlasted its timeout](208-sweep-outlasts-its-timeout.md)
- 227: [Refusing a new index with thousands of aliases took quadratic time](227-aliases-of-a-new-index.md)
- 242: [A bulk that got 429 as a whole ended Flink's job](242-whole-429-ends-sinks.md)
- [One large document stalled its group](one-large-document-stalls-its-group.md)
- [A client that read steadily lost its reply](steady-reader-dropped.md)
- [K31, K32 and K35: joins by text keys did not end, and got other queries refused](k31-joins-by-text.md)
- [K34: joins timed out while their join index was being built](k34-joins-wait-for-their-index.md)
- [K36: among 1,000 nodes, metadata voters of one core collapsed](k36-small-voters-of-a-crowd.md)
- [Some joins tried every pair of rows (K41)](k41-joins-try-every-pair.md)
- [K46: nodes that are starved of CPU get old cuts](k46-starved-nodes.md)
- [K48: a flood of heavy queries on fresh nodes got no answer](k48-flood-on-fresh-nodes.md)
- [K54: the loss of a zone gets joins refused](k54-lost-zone.md)
- [K55: a restarted node kept its ports shut for up to 140 s](k55-ports-shut-for-140-s.md)
- 501: [The fault check with turned knobs broke promise 6 again](501-forced-build-stops-a-node.md)
- 510: [A sort ran twice, and its client gave up](510-a-sort-ran-twice.md)
- 511: [`min` and `max` of doubles failed in windows](511-a-longer-array-of-groups.md)
- 743: [A cast to `time` ran on after its timeout](743-cast-to-time.md)
- 744: [A pattern with many `\w` took seconds to compile, under no timeout](744-word-classes.md)
- 745: [Parameters were read under no timeout, and a dozen of `jsonb` hung a node](745-parameters-under-no-timeout.md)
- 750: [After a restart of all nodes, the usual load was refused](750-restart-refuses-the-usual-load.md)
- 756: [A flood of `_mget` was never refused](756-floods-of-mgets.md)
- 758: [Fresh nodes collapsed in a flood of writes](758-floods-of-writes-on-fresh-nodes.md)
- 754: [A flood from many teams piled up behind the door](754-floods-from-many-teams.md)
- 755: [Statements were planned in front of the door](755-planning-before-the-door.md)
- 757: [A request of several queries was refused after some had run](757-requests-refused-halfway.md)
- 1180: [Writers that wait for each answer also waited for company](1180-waiting-writers-wait-for-company.md)
- 1181: [`_mget`s were refused after a fault](1181-mgets-refused-after-a-fault.md)
- 1240: [One team's planning got another team's light queries refused](1240-one-teams-planning-refuses-another.md)
- 1241: [A hot key gave every pair once a sum passed 2^63](1241-large-sums-gave-every-pair.md)

## A client costs little, and learns nothing, beyond its rights

- 16: [A client with no password ended a secured node](16-strangers-requests.md)
- 19: [Strangers stalled cuts, and could hold every connection](19-strangers-connections.md)
- 21: [Small leaks of a secured cluster](21-small-leaks.md)
- 160: [Names and queries leaked, and the audit log had gaps](160-leaks-and-audit.md)
- 749: [A reshape's refusal named a view that the user may not know of](749-a-refusal-named-a-hidden-view.md)
- [Any user could push changes out of the audit log, and a full disk lost them](k27-audit-log-loses-changes.md)
- [A stranger's wrong passwords held up first logins](k28-guesses-hold-up-logins.md)
- [K29: secrets lie in clear, and a node's key cannot be revoked](k29-secrets-in-clear.md)
- 1100: [One user could take all cut keys](1100-one-user-takes-all-cut-keys.md)

## A change of voters or addresses keeps a majority

One more failure at any step of a change must leave the group able to elect a leader.

- 33: [One node's death during a move left a group with no leader](33-one-death-during-a-move.md)
- 34: [Removing a voter cost the metadata its majority](34-metadata-loses-its-majority.md)
- 36: [A group could not change its voters again in that term](36-voters-never-change-again.md)
- 38: [Voters that all restarted at new addresses never elected a leader](38-new-addresses.md)
- [A few faults during a change of voters left a group with no leader](k37-no-leader-in-a-change-of-voters.md)
- [Stalls and errors that were seen once](k38-k39-k58-seen-once.md)
- 760: [A change of the metadata's voters stopped keyed queries](760-new-voter-stops-keyed-queries.md)
- 1101: [A deletion never ended while the metadata changed leaders](1101-deletion-waits-afresh.md)
- 761: [Voters that were all slow elected no leader](761-no-leader-among-slow-voters.md)

## One bad disk holds up only itself

- 40: [One node's bad disk stopped cuts and writes](40-bad-disk.md)
- 52: [A report failed a replica whose Ratis was closing itself](52-report-while-ratis-closes.md)
- 225: [Rebuilds waited unexplained, or overfilled a node](225-rebuilds-that-wait.md)
- [A brief disk error left a replica closed for good](disk-error-wedges-replica.md)
- [One failed deletion of a log file left an index red](gap-among-spare-log-files.md)
- [A new index waited for a node whose disk hung](index-waits-for-hung-disk.md)
- [Cuts aged beside a disk with passing errors](passing-disk-errors.md)
- [A node whose disk hung took over 15 s to stop](slow-stop-on-hung-disk.md)
- [One node's stalled log stopped all SQL](stalled-log.md)
- [A disk that hung on being asked for its free space stalled a thread that takes writes](free-space-hangs.md)
- [Replicas went to full disks, and stayed where they kept failing](k61-replicas-on-bad-disks.md)
- [Passing errors on every disk aged cuts by 20 s](k64-errors-on-every-disk.md)
- [An only replica stayed in trouble after a passing read error](only-replica-stays-yellow.md)

## One bad link or relay is gone round

- 39: [One broken link kept a new index from opening](39-one-broken-link-blocks-elections.md)
- 42: [Packet loss at one node aged cuts](42-lossy-node.md)
- 46: [Two distant sites got no cuts](46-distant-sites.md)
- 47: [A dead node's slow name stalled the others](47-slow-name-lookup.md)
- 50: [A replica that could answer but not call blocked an election](50-candidate-that-cannot-call.md)
- 50: [A lost request waited 15 s](50-lost-request.md)
- 54: [One relay's fault stopped cuts for as long as it lasted](54-bad-relay-stops-cuts.md)
- 55: [Writes never avoided a slow relay](55-slow-relay-of-writes.md)
- 56: [A write that took long to send was never acknowledged](56-large-relayed-write.md)
- 57: [A node forgot its way round a broken link](57-way-round-forgotten.md)
- 58: [Waiting for a refresh skipped the nodes below a relay that had just died](58-refresh-skips-a-dead-relays-nodes.md)
- 222: [An export never left a node whose link had narrowed](222-export-waits-for-a-narrow-link.md)
- 229: [A task whose siblings had no room was never hedged](229-siblings-without-room.md)
- 271: [Over very slow links, the metadata took no change](271-slow-metadata-leader-is-never-found.md)
- 275: [A search by a young cut's id got 409 on a sound node](275-cut-id-unknown-beside-a-partition.md)
- [Busy nodes kept losing their way round a broken link](silent-link.md)
- [K49: a node refused bulks after its partition had ended](k49-refused-after-a-partition.md)
- [K56 and bug 228: a query of a lost shard failed late through relays, and never among small nodes](k56-lost-shard-through-relays.md)

## One slow node or index holds up nobody else

Every wait has an end, and a query keeps its cut while it waits.

- 41: [A slow node with a shard that has no replicas stopped every index's cuts](41-slow-lone-shard.md)
- 45: [Replicas dropped cuts that queries still needed](45-held-cut-lost.md)
- 49: [1,000 processes never opened an index of 480 groups](49-large-index-never-opened.md)
- 50: [Failures that the journal admitted, and nobody had staged](50-admitted-limits.md)
- 50: [A query that had begun to stream failed if its own node was paused](50-paused-streaming-query.md)
- 155: [One index's flush, aliases or refused documents stopped others' work](155-one-index-stops-others.md)
- 156: [A red index kept sound ones from being rebuilt or drained](156-red-index-stops-repairs.md)
- 157: [A `latest` query never ended while fields kept coming](157-latest-beside-new-fields.md)
- 204: [A search of a pattern gets 503 while one of its indices is deleted](204-pattern-beside-a-deletion.md)
- 207: [A new index failed every `_count` of its alias](207-new-index-fails-its-alias.md)
- 219: [Beside a lost shard, one new field failed a whole bulk](219-new-field-fails-its-bulk.md)
- 221: [A new index stalled every search of its alias](221-new-index-stalls-its-alias.md)
- 266: [Other clients' small writes waited with a large document, and were refused with it](266-small-writes-share-a-wide-call.md)
- 272: [One write that failed under an alias got the rest of a large bulk refused](272-failed-alias-fails-the-rest-of-a-bulk.md)
- 277: [A sound leader is replaced where messages queue everywhere (open)](277-takeover-by-chance.md)
- 411: [A query waited twice for one paused node](411-query-waits-twice-for-a-paused-node.md)
- 751: [One slow node got the other nodes' writes refused](751-slow-node-fills-the-leaders-room.md)
- 752: [A `_count` made every write of its index wait for a slow node](752-count-orders-writes.md)
- 753: [Writes through a slow node starved each other](753-slow-writes-starve.md)
- 870: [One slow node stalled an `_mget` through a sound node](870-slow-node-stalls-an-mget.md)
- 872: [One shared document got a sound node's bulks refused](872-waiting-for-a-slow-node-is-no-flood.md)
- 871: [Beside one slow node, a write with a new field through a sound node takes up to 12.6 s](871-new-field-waits-for-a-slow-node.md)
- 873: [A node with a round trip of over 2 s never finds a group's leader](873-slow-node-finds-no-leader.md)
- 874: [Large documents through a slow node rob each other of their kept room, and get 503](874-wide-documents-take-each-others-room.md)
- [`backup` waited for ever for a node that hung](backup-waits-for-ever.md)
- [Cuts age while leads are handed back](leads-handed-back.md)
- [`load` stopped if a node died while its index opened](load-stops-as-index-opens.md)
- [After a takeover that was lost, the winner trusted the slow leader](lost-takeover.md)
- [A new index held up every cut](new-index-holds-up-cuts.md)
- [A scan never ended while most nodes were late or silent](scan-among-silent-nodes.md)
- [Nodes were slow to find the metadata's next leader](silent-metadata-leader.md)

## Two builds can share a cluster, and a later one reads what an earlier one stored

What is sent or stored changes only by its tags, and with a wire level.

- 172: [During an upgrade, a template was stored that older nodes refuse](172-template-that-old-nodes-refuse.md)
- 188: [A node that went back to fd08bf64 kept an intact replica closed](188-going-back-closes-a-replica.md)
- 192: [A backup of an index that fd08bf64 had made could not be restored](192-earlier-backup-is-refused.md)
- 223: [After a half-finished upgrade, one restart stopped the cluster](223-half-finished-upgrade.md)
- 247: [A sound snapshot of a later wire level was listed as `FAILED`](247-later-snapshot-listed-as-failed.md)
- 256: [A backup of an earlier node was restored with other numbers](256-backup-of-an-earlier-node.md)
- 257: [A restore moved dates that were written below wire level 8](257-restore-moves-earlier-dates.md)
- 263: [A backup of wire level 8 had other numbers if it was restored before `finish-upgrade`](263-restore-below-the-backups-level.md)
- 356: [Replicas read earlier dates each by its own JDK](356-earlier-dates-differ-by-jdk.md)
- 372: [A node took silence for a full stop, and raised its wire level alone](../one-path-for-peers.md)
- 701: [Two releases disagreed on whether a date fits, and replicas parted](701-builds-disagree-on-a-date.md)
- 771: [Before `finish-upgrade`, unreadable views were stored, and a role's `cpu_share` hung](771-views-and-roles-before-the-upgrade-ends.md)
- [Nodes with different time zone rules disagreed in silence (K18)](k18-zone-rules-differ.md)

## A test fails when the product is wrong, and only then

- 51: [A test of the metadata's blob failed now and then](51-test-of-the-metadata-blob.md)
- 52: [Tests that raced with a busy machine](52-tests-that-race.md)
- 53: [CI checked less than it seemed to](53-ci-checked-less.md)
- 255: [`HalfChangedTest` lost its leader on overloaded cores](255-half-changed-test-loses-its-leader.md)
- [Half an hour at full load was called void](long-run-was-void.md)
- [The check of one node's share found 149 of 200 answers different (K15)](k15-void-check-of-a-share.md)
- [Tests that took a leader for granted](tests-under-stalls.md)
- 522: [Seven reproductions could not start](522-reproductions-that-could-not-start.md)
- 523: [The fault check's client for snapshots was stuck](523-the-check-of-snapshots-was-stuck.md)
- 620: [A reshape guessed at ambiguous dates](620-a-reshape-guessed-at-dates.md)
- 525: [The alias of a reshaped index vanished from a transaction](525-alias-lost-with-a-reshape.md)
- 621: [A reshape of a restored index used a term again](621-a-reshape-used-a-term-again.md)
- 622: [A stopped reshape forgot that a loss had been accepted](622-a-stopped-reshape-forgot-why.md)
- 623: [A reshape kept an `ignore_malformed` that it was asked to drop](623-a-reshape-kept-ignore-malformed.md)
- 759: [In a flood, the benchmark starved its own writer](759-benchmark-starves-its-writer.md)
- [The floods of `promise_check.py` were held against a cold capacity (J38)](j38-floods-held-against-a-cold-capacity.md)
