# Bugs

One entry for each: how it showed, its cause, its fix and what that cost, and its test. The worst kinds come first.

## Open

| Kind | Bug |
|---|---|
| Lost data | [A cut-off lacks a table whose resync the source could not foresee](a-cutoff-in-a-transaction-lacks-a-table-in-its-resync.md) |
| Lost data | [DDL whose changes cannot all be printed holds back the grants at a promotion](ddl-that-cannot-be-printed-holds-back-the-grants.md) |
| Wrong answer | [A change that has no guard shows in a query that reads no table](a-new-label-shows-at-a-cutoff-without-a-guard.md) |
| Wrong answer | [A closed server answers by its old functions, if the query reads no table](an-old-disk-answers-by-definitions-that-read-no-table.md) |
| Wrong answer | [A generated column outlives a change to the source's files that no version shows](a-generated-column-outlives-what-proved-it.md) |
| Wrong answer | [A machine that goes back without a restart answers with an old state](server-that-goes-back-without-a-restart-answers.md) |
| Wrong answer | [A promoted table ignores `tidemark.as_of`](a-promoted-table-ignores-as-of.md) |
| Wrong answer | [A reader's own search goes by the replica's built-in dictionary](a-readers-own-search-goes-by-the-replicas-dictionaries.md) |
| Wrong answer | [A revert within half a second can splice two histories into a logical stream](a-revert-can-splice-the-replication-stream.md) |
| Wrong answer | [Some DDL that fires no event trigger is still missed for a while](ddl-that-the-look-at-the-catalogs-misses.md) |
| Security | [A promotion runs an ordinary role's function whose name a superuser's function computes](promotion-runs-a-function-whose-name-is-computed.md) |
| Security | [A reader who sets out to can still have its function called for unpublished rows](a-reader-can-have-its-condition-tested-first.md) |
| Stop | [A clone with its data directory passes for the original](a-clone-with-its-data-directory-passes-for-the-original.md) |
| Stop | [A column with `COLLATE "default"` conflicts with another collation on a head](default-collation-conflicts-on-a-head.md) |
| Stop | [A copy that capture missed on its return needs an operator, if it must be rebuilt before it has caught up](a-copy-that-capture-missed-on-its-return-needs-an-operator.md) |
| Stop | [A few readers of a table with many partitions fill the replica's lock table](readers-of-a-parent-fill-the-lock-table.md) |
| Stop | [A head that outlasts the node and all copies is left behind](head-that-alone-survives-is-left-behind.md) |
| Stop | [A prepared transaction on a user's table holds up a head that needs the table's name](locked-table-of-a-user-holds-up-a-head.md) |
| Stop | [A rebuild from the source starts over if a transaction outlasts both `queue.cap` and its snapshot](rebuild-starts-over-at-the-cap.md) |
| Stop | [A row that fills its page holds every table](a-row-that-fills-its-page-holds-every-table.md) |
| Stop | [A second site needs an operator if the node and the first copy are lost, and the source has no record either](second-site-needs-an-operator-if-the-source-has-no-record-either.md) |
| Stop | [A session that Tidemark may not end holds up the drop or rename of its table, and all tables](superusers-session-holds-up-a-drop-or-rename.md) |
| Stop | [A site stops if hundreds of tables change behind a reader that cannot be terminated](many-changes-behind-a-frozen-read-stop-the-site.md) |
| Stop | [A site that is filled again after a promotion stays closed while one of its servers is down](a-retired-server-that-is-down-keeps-its-site-closed.md) |
| Stop | [A table with a virtual column stays closed if a user's operator class tells apart equal values of its key](key-with-a-users-operator-class-beside-a-virtual-column.md) |
| Stop | [A user's table with the name of a new one holds up a site whose role is no superuser](a-users-table-holds-up-a-plain-roles-site.md) |
| Stop | [A vacuum of the catalogs between two tries of DDL stops the walsender](a-vacuum-between-two-tries-of-ddl-stops-the-walsender.md) |
| Stop | [A value that PostgreSQL cannot read in, such as the lowest `interval`, closes its table](the-lowest-interval-closes-its-table.md) |
| Stop | [After new queues, a waiting site refuses readers if only its spare copy has the whole state](waiting-site-refuses-if-only-its-spare-copy-is-whole.md) |
| Stop | [After the first switchover with an offset, waiting for an earlier LSN times out](waiting-for-an-lsn-from-before-an-offset-times-out.md) |
| Stop | [Some queries that need a real table are refused](queries-that-need-a-table-are-refused.md) |
| Stop | [The spare copy of a promoted site is still fed, and never removes old row versions](spare-copy-of-a-promoted-site-keeps-old-versions.md) |
| Stop | [Two kinds of old disk keep the replica closed until an operator acts](some-old-disks-need-an-operator.md) |
| Stop | [With `plain-role`, a dump with `--create` restores nothing](a-plain-roles-dump-with-its-database-restores-nothing.md) |
| Stop | [With `plain-role`, a table's view that was given to another role stops the site](a-view-given-to-a-superuser-stops-a-plain-roles-site.md) |
| Stop | [Without a gate, a site stays closed if its head and copies restart together](site-without-a-gate-stays-closed-after-a-restart.md) |
| Stop | [Without a superuser, tables stay closed after the source moves an extension](plain-role-cannot-follow-a-moved-extension.md) |
| Stop | [Without two spare slots, a job can drop the slot between two walsenders](without-spare-slots-a-job-can-drop-the-slot-between-two-walsenders.md) |
| Stop | [`pg_upgrade` refuses every copy and head](pg-upgrade-refuses-a-replica.md) |
| Harm to the source | [A very short `lock_timeout` expires behind a sync, and the owner's dump no longer restores](source-users-notice-the-sync-and-the-triggers.md) |
| Harm to the source | [After `pg_upgrade` of the source, `destroy` leaves `REPLICA IDENTITY FULL`](pg-upgrade-loses-the-old-replica-identities.md) |
| Harm to the source | [DDL on the source waits for a lock on the signing secret](ddl-waits-for-a-lock-on-the-secret.md) |
| Harm to the source | [The slot of a node and a replica that were both lost keeps the source's WAL](slot-of-a-lost-node-and-replica-keeps-wal.md) |
| Harm to the source | [Without a superuser, a user's `ENABLE ALWAYS` event trigger fires for Tidemark's commands](users-event-trigger-fires-for-tidemarks-commands.md) |
| Harm to the source | [`CREATE INDEX CONCURRENTLY` on the source waits for a sync or `verify` that is reading rows](index-build-waits-for-a-sync-that-is-reading.md) |
| Harm to the source | [`SET UNLOGGED` and `SET EXPRESSION` can fail, or lock their table early](set-unlogged-fails-or-locks-early.md) |
| Stall | [A capture that is cut off from the source alone is replaced only after 6 s](half-cut-capture-is-replaced-late.md) |
| Stall | [A machine that restarts with the only node and the replica refuses readers while the source is down](restarted-machine-stays-closed-while-the-source-is-down.md) |
| Stall | [A moved row that a rebuild has skipped closes its table, if the next rebuild cannot begin](skipped-moved-row-closes-its-table-if-no-rebuild-begins.md) |
| Stall | [A note that is reset just before the source restarts stops replication](note-that-is-reset-before-a-restart-stops-replication.md) |
| Stall | [A read through a head hangs if its copy freezes](read-hangs-on-a-frozen-copy.md) |
| Stall | [A restarted site that has all that was published stays closed while capture is down](restarted-site-stays-closed-while-capture-is-down.md) |
| Stall | [A table that one copy has closed is resynced, and refuses, though another copy has it](table-refuses-though-the-spare-copy-has-it.md) |
| Stall | [A table that one shard has renamed or resynced refuses while another shard is stalled](renamed-table-refuses-while-another-shard-is-stalled.md) |
| Stall | [A transaction that has read a note holds up `destroy`](a-reader-of-a-note-holds-up-destroy.md) |
| Stall | [An open `ALTER TYPE`, or a flood of DDL, holds up all tables](open-alter-type-holds-up-all-tables.md) |
| Stall | [An update copies its row's large values to undo, although it has not changed them](an-update-copies-its-rows-large-values.md) |
| Stall | [At the queues' cap, a rebuild of all shards lets go of an intact copy's frames before it can empty that copy](a-rebuild-of-all-shards-trims-an-intact-copys-frames.md) |
| Stall | [Capture cannot start during an open refresh of the signing secret](capture-cannot-start-during-a-refresh-of-the-secret.md) |
| Stall | [Capture that is lost in a large transaction decodes it again, and later commits wait](large-transaction-is-decoded-again-after-a-failover.md) |
| Stall | [DDL that waits for a synchronous standby holds up all tables](ddl-that-waits-for-a-standby-holds-up-capture.md) |
| Stall | [Taking back a rolled-back insert reads all alike rows of a keyless table, for each slice](a-rollback-reads-all-alike-rows-for-each-slice.md) |
| Stall | [`VACUUM FULL` and a new column cause a resync, if Tidemark is down for both](vacuum-full-and-a-new-column-in-an-outage-cause-a-resync.md) |
| Status | [On a head, `UPDATE` or `DELETE` fails if a split table of 1,594 columns is in its `FROM`](update-from-the-widest-table-fails-on-a-head.md) |
| Status | [The stub of a missing table says that a column does not exist](a-stub-says-that-a-column-is-missing.md) |
| Status | [With a lost slot, `resync --all --no-wait` gets past a pause](a-resync-that-does-not-wait-misses-a-pause.md) |

## Unavoidable

Each has a proof that no replicator with the same inputs could do better, and keeps its case.

| Kind | Bug |
|---|---|
| Wrong answer | [A server that is empty, old or cut off denies a table that exists, and an old snapshot one that existed](server-denies-a-name-that-exists.md) |
| Wrong answer | [The consistent LSN goes back if the source, the replica and the data directory are all restored](lsn-goes-back-when-everything-is-restored.md) |

## Fixed

| Kind | Bug |
|---|---|
| Lost data | [A restored source could take the keepers' commits, and an empty disk hid sessions](a-restored-source-could-take-the-keepers-commits.md) |
| Lost data | [A tail passed over a table that no trigger had reported](a-tail-passed-over-an-unreported-table.md) |
| Lost data | [Keepers deadlocked with a locked catalog, and claimed commits that waited for none](keepers-deadlocked-or-claimed-too-much.md) |
| Lost data | [A promotion of real tables emptied a table that it left out](a-promotion-emptied-a-table-that-it-left-out.md) |
| Lost data | [Keepers vouched for what they had not seen](keepers-vouched-for-what-they-had-not-seen.md) |
| Lost data | [Later commits could pass one that had failed in capture](later-commits-passed-one-that-had-failed.md) |
| Lost data | [A sync that left a table out emptied the others](a-sync-that-left-a-table-out-emptied-the-others.md) |
| Lost data | [A ZooKeeper snapshot that failed replaced the whole one](a-failed-snapshot-replaced-a-whole-one.md) |
| Lost data | [A backup that was taken during `resync --all` repeated it, and overwrote the second site](a-restored-backup-repeated-a-resync.md) |
| Lost data | [A channel that had stopped amid a resync's rows skipped part of a later commit](half-a-resyncs-piece-skipped-a-later-commit.md) |
| Lost data | [A client with Tidemark's role and name outlived the stop of the source](a-client-named-like-tidemark-outlived-the-stop.md) |
| Lost data | [A closed table stopped the promotion of a former state, behind the fence](a-closed-table-stopped-the-promotion-of-a-former-state.md) |
| Lost data | [A commit that waited for a named standby was acknowledged once the setting matched capture](a-commit-that-waited-for-a-standby-was-acknowledged.md) |
| Lost data | [A copy that was filled anew lost the changes of a table in a requested resync](former-state-lacked-the-changes-of-a-requested-resync.md) |
| Lost data | [A copy that was rebuilt from its peer lost a cut-off's definitions](a-rebuilt-copy-lost-a-cutoffs-definitions.md) |
| Lost data | [A copy was rebuilt from a peer that was behind it](copy-was-rebuilt-from-a-peer-that-was-behind-it.md) |
| Lost data | [A dump restored a user's table empty after the source had altered a function](a-dump-restored-a-checked-table-empty.md) |
| Lost data | [A dump with a former view does not restore](a-dump-with-a-former-view-does-not-restore.md) |
| Lost data | [A failure to read a table was taken for a stale generated value](failure-to-read-was-taken-for-a-stale-generated-value.md) |
| Lost data | [A file for a clone of the replica reached the original's queues on existing servers](a-clone-reached-the-originals-queues.md) |
| Lost data | [A full disk ruined ZooKeeper's log, and acknowledged frames were lost at the next restart](a-full-disk-ruined-zookeepers-log.md) |
| Lost data | [A head's promotion left out a table whose virtual column has a cast](a-heads-promotion-left-out-a-table-with-a-virtual-column.md) |
| Lost data | [A large commit lost its early rows behind another](a-large-commit-lost-its-early-rows-behind-another.md) |
| Lost data | [A large object could be changed on the old source during a switchover](large-object-could-be-changed-on-a-sealed-source.md) |
| Lost data | [A left-out table's list of changes did not say which row had got a new key](list-of-missed-changes-did-not-pair-a-moved-row.md) |
| Lost data | [A left-out table's list of changes lacked a `TRUNCATE`, and the rows after it](list-of-missed-changes-lacked-a-truncate.md) |
| Lost data | [A migration took a table out of every earlier cut-off](a-migration-took-a-table-out-of-a-cutoff.md) |
| Lost data | [A pause that the source had not noted was lost with the data directory](pause-without-the-source-is-lost-with-the-data-directory.md) |
| Lost data | [A pin was lost if its head froze within two seconds](a-pin-was-lost-with-a-frozen-head.md) |
| Lost data | [A planned promotion lost acknowledged commits, and said that it had all](planned-promotion-lost-acknowledged-commits.md) |
| Lost data | [A planned promotion lost large objects and unlogged rows, and exited with 0](planned-promotion-lost-large-objects-and-unlogged-rows.md) |
| Lost data | [A promoted head took a parent's `NOT NULL` and unique index for its children's](a-promoted-head-took-a-parents-constraints-for-its-childrens.md) |
| Lost data | [A promotion and `resync --all` ended cut-offs unasked](a-promotion-or-resync-ended-cutoffs-unasked.md) |
| Lost data | [A promotion ignored the queues on existing servers](promotion-ignored-the-queues-on-existing-servers.md) |
| Lost data | [A promotion lacked a `GRANT` or `REVOKE` on something that was locked](a-revoke-beside-a-lock-was-not-reported.md) |
| Lost data | [A promotion lacked a view whose table or function had been renamed beside a lock](a-rename-beside-a-lock-lost-a-view.md) |
| Lost data | [A promotion left out a partitioned table unasked](a-promotion-left-out-a-parent-unasked.md) |
| Lost data | [A promotion of a waiting site chose a copy that lacked the whole state](promotion-chose-a-copy-without-the-whole-state.md) |
| Lost data | [A promotion picked the copy on which a table was closed](promotion-picked-the-copy-that-lacked-a-table.md) |
| Lost data | [A rebuild took from a waiting site the state in which every table was whole](rebuild-took-a-waiting-sites-whole-state.md) |
| Lost data | [A replaced head was promoted though its successor had been](a-replaced-head-was-promoted-beside-its-promoted-successor.md) |
| Lost data | [A replica's clock that jumped ahead would end the cut-offs](a-clock-that-jumped-would-end-cutoffs.md) |
| Lost data | [A replication connection went on writing to the source after a planned promotion](replication-connection-wrote-after-a-promotion.md) |
| Lost data | [A restore of the source during `resync --all` overwrote the second site](a-restore-during-a-resync-overwrote-the-second-site.md) |
| Lost data | [A restored source was copied again unasked](restored-source-was-copied-again-unasked.md) |
| Lost data | [A resumed promotion said that it had all rows, though the source had taken writes again](resumed-promotion-claimed-commits-that-it-lacked.md) |
| Lost data | [A resumed switchover overwrote an old source that had been made writable again](a-resumed-switchover-overwrote-a-source-that-was-taken-back.md) |
| Lost data | [A resync discarded a table's published rows before it had new ones](a-resync-discarded-published-rows.md) |
| Lost data | [A resynced table opened empty after the queues were lost](resynced-table-opened-empty-after-the-queues-were-lost.md) |
| Lost data | [A second `resync --all` left the shards with former states that did not fit together](a-second-resync-left-the-shards-with-different-states.md) |
| Lost data | [A second call of `tidemark_cutoff.create` destroyed the first state](a-second-call-destroyed-a-cutoff.md) |
| Lost data | [A second site could be promoted from a source that was stopped for the first](second-site-was-promoted-from-a-stopped-source.md) |
| Lost data | [A second site that was away during a restore was overwritten if the record of the restore was lost](second-site-is-overwritten-if-the-restore-is-forgotten.md) |
| Lost data | [A second site was overwritten if capture was killed while it accepted a source on a new timeline](second-site-was-overwritten-if-an-admission-was-cut-short.md) |
| Lost data | [A second site was overwritten if the data directory was lost during Tidemark's own resync](a-lost-directory-during-a-resync-forgot-the-restore.md) |
| Lost data | [A second site was overwritten if the source and the node were restored with the node's memory](second-site-is-overwritten-if-the-node-is-restored-with-its-memory.md) |
| Lost data | [A server that was rebuilt from its peer refused every table at a cut-off](a-rebuilt-server-refused-its-peers-cutoffs.md) |
| Lost data | [A source before 15.13, 16.9 or 17.5 left out a newly published table's changes](unpatched-source-loses-a-tables-changes.md) |
| Lost data | [A source that capture had refused still changed the replica's definitions, sequences, roles and settings](a-refused-source-still-changed-the-replica.md) |
| Lost data | [A step that was tried again left its table's indexes unused](a-retried-step-left-an-index-unused.md) |
| Lost data | [A streamed transaction lost rows after DDL that was rolled back](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md) |
| Lost data | [A streamed transaction that was not doubted could lose rows](an-undoubted-streamed-transaction-can-lose-rows.md) |
| Lost data | [A superuser could commit DDL on the old source after a planned promotion](superuser-could-run-ddl-on-the-old-source.md) |
| Lost data | [A superuser could still commit on the old source after a planned promotion](superuser-can-write-on-the-old-source.md) |
| Lost data | [A superuser could still use sequences and large objects on the old source after a planned promotion](superuser-can-still-change-the-old-source.md) |
| Lost data | [A switchover and its way back destroyed the views that users had made on the site](the-way-back-destroyed-the-sites-own-views.md) |
| Lost data | [A switchover dropped a table that has a virtual column before a stored one](a-switchover-dropped-a-table-with-a-virtual-column.md) |
| Lost data | [A switchover dropped the old source's table if the replica rejected it](a-switchover-dropped-a-table-that-it-had-not-adopted.md) |
| Lost data | [A table that got a new file while the physical decoder prepared got no more rows](a-table-with-a-new-file-got-no-rows-from-the-physical-decoder.md) |
| Lost data | [A table with a serial column could not be exported once it was renamed or dropped](a-serial-column-kept-a-changed-table-out-of-an-export.md) |
| Lost data | [A type that was renamed, altered or dropped took its tables out of earlier exports](a-renamed-type-took-its-tables-out-of-an-export.md) |
| Lost data | [A vacuum lifted the guard of a partition on the stopped source](vacuum-lifted-the-guard-of-a-partition.md) |
| Lost data | [A waiting commit that Tidemark could not see was acknowledged once the setting matched capture](waiting-commit-that-cannot-be-seen-is-acknowledged.md) |
| Lost data | [A waiting site that was filled anew gave up its only state in which every table was whole](waiting-site-is-filled-anew-without-a-whole-state.md) |
| Lost data | [A waiting site was promoted without its closed table if the queues were lost during the wait](waiting-site-loses-its-whole-state-with-the-queues.md) |
| Lost data | [A waiting site went on past a partition that it could not create](site-went-on-past-a-partition-that-it-could-not-create.md) |
| Lost data | [After `pg_restore --clean` a replica answered with old rows, even under the newest LSN](clean-restore-left-a-mixture-that-was-opened.md) |
| Lost data | [After a deployment, a replica's dump did not restore a user's table](a-guard-kept-a-generated-column-from-being-restored.md) |
| Lost data | [After a lost source, a promotion gave up on a closed table whose changes could have been followed](promotion-gave-up-on-a-table-that-the-wal-could-restore.md) |
| Lost data | [After a lost source, a promotion lacked DDL that had been published](promotion-lost-published-ddl.md) |
| Lost data | [After a lost source, a promotion left out a table that was closed by a rewrite or a rejected change](promotion-leaves-out-a-table-that-the-wal-cannot-restore.md) |
| Lost data | [After a lost source, a promotion left out a table whose resync had been requested](promotion-leaves-out-a-table-in-its-resync.md) |
| Lost data | [After a lost source, a second site was promoted beside the first](second-site-was-promoted-after-a-lost-source.md) |
| Lost data | [After a lost source, two sites were promoted at once](two-sites-were-promoted-at-once.md) |
| Lost data | [After a switchover, the old source confirmed a superuser's new tables and large objects](a-former-source-takes-a-superusers-new-tables.md) |
| Lost data | [An `xml` value lost its declaration](xml-loses-its-declaration.md) |
| Lost data | [An early closure that was lost with the queues changed the parts after it](a-lost-early-closure-changed-the-parts-after-it.md) |
| Lost data | [An intact second site was overwritten from a restored one](second-site-was-overwritten-from-a-restored-one.md) |
| Lost data | [Capture stood in for the source's synchronous standby](capture-stood-in-for-a-synchronous-standby.md) |
| Lost data | [Functions that were copied by hand were taken over, and then dropped](hand-made-copies-were-taken-over-and-dropped.md) |
| Lost data | [New queues started above a lagging shard, which skipped commits](new-queues-started-above-a-lagging-shard.md) |
| Lost data | [On a copy that was built from its peer, the list of a left-out table's changes had half of the closing transaction](copy-from-a-peer-listed-half-of-the-closing-transaction.md) |
| Lost data | [On a promoted head, a change of one row of a parent changed rows of its children too](promoted-head-changed-a-childs-row-with-its-parents.md) |
| Lost data | [On a promoted head, a parent's identity column hid a child's null](a-parents-identity-hid-a-childs-null.md) |
| Lost data | [Shards that changed places in the file were emptied](shards-that-changed-places-in-the-file-were-emptied.md) |
| Lost data | [The head of a waiting site could publish an LSN that no copy had](waiting-head-published-what-no-copy-had.md) |
| Lost data | [The later changes of a table that a promotion left out were thrown away](later-changes-of-a-left-out-table-were-thrown-away.md) |
| Lost data | [The list of a left-out table's changes lacked those from a rejected change on, and those before a rewrite](a-rejected-tables-changes-were-missing-from-its-list.md) |
| Lost data | [The physical decoder skipped a backlog's rows after the database had moved](physical-decoder-skipped-rows-after-a-database-move.md) |
| Lost data | [Two bad disks at once lost acknowledged frames](two-bad-disks-lose-acknowledged-frames.md) |
| Lost data | [Two bad disks at once lost the frames of a site that lagged far behind](two-bad-disks-lose-frames-behind-a-stalled-site.md) |
| Lost data | [Two changes of columns took a table out of a cut-off's export](two-changes-of-columns-kept-a-table-out-of-an-export.md) |
| Lost data | [With `[existing]` servers, a lost frame could not be read from the source again](existing-bookies-could-lose-frames-whose-wal-was-gone.md) |
| Lost data | [With a spare copy, a waiting site was promoted without its closed table after `resync --all`](spare-that-a-resync-left-behind-hid-the-whole-state.md) |
| Lost data | [`cutoff create` missed a resync if the first copy lagged](cutoff-create-asked-a-copy-that-lagged.md) |
| Lost data | [`cutoff create` moved an existing cut-off](cutoff-create-moved-a-name.md) |
| Lost data | [`cutoff create` named a commit at which a table was being resynced](cutoff-create-named-a-commit-inside-a-resync.md) |
| Lost data | [`destroy` erased another replicator's queues](destroy-erased-another-replicators-queues.md) |
| Lost data | [`promote --replica` asked no other copies while one was being filled anew](a-promotion-during-a-refill-asks-no-other-copies.md) |
| Lost data | [`promote --replica` promoted a replaced head below what readers had seen, and did not say so](a-replaced-head-was-promoted-without-a-warning.md) |
| Lost data | [`promote` and `wait` accepted a source that was not the one being followed](promote-and-wait-accepted-a-source-that-was-not-followed.md) |
| Lost data | [`promote` dropped a replicated table after `exclude` had been changed](promotion-dropped-a-table-by-an-old-selection.md) |
| Lost data | [`resync --all` overwrote a site that had been taken out of the file](resync-overwrote-a-site-that-the-file-no-longer-named.md) |
| Lost data | [`resync --all` took a replica for its source](resync-of-all-took-a-replica-for-its-source.md) |
| Lost data | [`resync --all`, or a rebuild, left nothing to promote if the source was lost meanwhile](a-resync-of-all-tables-left-nothing-to-promote.md) |
| Lost data | [`tidemark_cutoff.create()` confirmed a cut-off that lacked a table](the-source-confirmed-a-cutoff-that-lacked-a-table.md) |
| Wrong answer | [A site of real tables denied a grant while it was filled](a-site-of-real-tables-denied-a-grant-while-it-was-filled.md) |
| Wrong answer | [A plan on real tables counted on a constraint that the source had dropped](a-plan-counted-on-a-dropped-constraint.md) |
| Wrong answer | [An index on a real table kept a replaced function's results](an-index-kept-a-replaced-functions-results.md) |
| Wrong answer | [A sequence that became unlogged was not looked at](a-sequence-that-became-unlogged-was-not-looked-at.md) |
| Wrong answer | [A planner met a detached partition with other columns](a-planner-met-a-detached-partition-with-other-columns.md) |
| Wrong answer | [Three reads passed the guards of real tables](three-reads-passed-the-guards-of-real-tables.md) |
| Wrong answer | [`nextval` worked on a replica of real tables](nextval-worked-on-a-replica-of-real-tables.md) |
| Wrong answer | [A reader could pass for the restore of a dump](a-reader-could-pass-for-a-restore.md) |
| Wrong answer | [A domain had lost its check at a cut-off](a-domain-had-lost-its-check-at-a-cutoff.md) |
| Wrong answer | [A plan missed a partition that its snapshot saw, and showed half of a commit](a-plan-missed-a-partition-that-its-snapshot-saw.md) |
| Wrong answer | [A session cached an old list of partitions](a-session-cached-an-old-list-of-partitions.md) |
| Wrong answer | [A `STRICT` overload skipped its guard](a-strict-overload-skipped-its-guard.md) |
| Wrong answer | [A `promote` that failed gave the source back beside a promoted site](source-was-given-back-beside-a-promoted-site.md) |
| Wrong answer | [A `promote` that failed gave the source back beside a promoted site that was away](source-is-given-back-beside-a-promoted-site-that-is-away.md) |
| Wrong answer | [A carried or promoted aggregate lost its moving mode](an-aggregate-lost-its-moving-mode.md) |
| Wrong answer | [A carried view, function or policy could mean something else on the replica](a-carried-definition-can-mean-something-else.md) |
| Wrong answer | [A changed type changes a cut-off's answers](a-changed-type-changes-a-cutoffs-answers.md) |
| Wrong answer | [A child's null cost a promoted parent its NOT NULL constraints](a-childs-null-cost-a-promoted-parent-its-not-nulls.md) |
| Wrong answer | [A column or a table was denied before its drop or rename was published](column-was-denied-before-its-drop-was-published.md) |
| Wrong answer | [A column that was added unseen lost its default](a-column-added-unseen-lost-its-default.md) |
| Wrong answer | [A commit that came again with other changes was resumed at the wrong row](a-commit-that-came-again-with-other-changes-was-resumed.md) |
| Wrong answer | [A comparison brought a dropped type back](a-comparison-brought-a-dropped-type-back.md) |
| Wrong answer | [A compressed TimescaleDB table answered with a third of its rows, and `verify` passed](a-compressed-hypertable-showed-some-of-its-rows.md) |
| Wrong answer | [A concatenation that was prepared on a `bytea` stand-in appended its parameter in hex](concatenation-prepared-on-a-stand-in-is-wrong.md) |
| Wrong answer | [A confirmed present kept a plan of a cut-off](the-present-kept-a-plan-of-a-cutoff.md) |
| Wrong answer | [A copy that was amid a lost commit could hand over its row](a-copy-amid-a-lost-commit-handed-over-its-row.md) |
| Wrong answer | [A promotion of real tables trusted unique indexes that the source may have dropped](a-promotion-of-real-tables-trusted-unproven-unique-indexes.md) |
| Wrong answer | [Real tables computed an index on a user's function in UTC](real-tables-indexed-in-utc.md) |
| Wrong answer | [A copy was built from one that may hold a lost history](a-copy-was-built-from-a-kept-one.md) |
| Wrong answer | [A database that got its name back answered with an old state](database-that-got-its-name-back-answered-with-an-old-state.md) |
| Wrong answer | [A day's total differed, since the database's `timezone` was not carried](the-databases-time-zone-was-not-carried.md) |
| Wrong answer | [A declared vector index lost the nearest rows](a-declared-vector-index-lost-the-nearest-rows.md) |
| Wrong answer | [A deferred constraint left half of a transaction on promoted shards](deferred-constraint-left-half-a-transaction-on-promoted-shards.md) |
| Wrong answer | [A deferred constraint on a user's type left half of a transaction on promoted shards](deferred-constraint-on-a-users-type-was-left-to-the-shard.md) |
| Wrong answer | [A deployment in `REPEATABLE READ` showed its new rows with the old function](a-deployment-in-repeatable-read-ran-the-old-function.md) |
| Wrong answer | [A former function passed on exchanged arguments, or an old default](a-former-function-passed-on-other-arguments.md) |
| Wrong answer | [A former primary answered with stale rows](a-former-primary-answered-with-stale-rows.md) |
| Wrong answer | [A function changed under a new generated column, and its values stayed wrong](a-function-changed-under-a-new-generated-column.md) |
| Wrong answer | [A function's guard made one statement show half a transfer](a-guard-gave-a-function-its-own-snapshot.md) |
| Wrong answer | [A gate opened a database that was still being restored](half-restored-database-was-opened.md) |
| Wrong answer | [A generated column got other values after a change on the replica](a-generated-column-outlived-a-change-on-the-replica.md) |
| Wrong answer | [A generated column got other values after a change to the source's text search or collations](a-generated-column-outlived-a-change-on-the-source.md) |
| Wrong answer | [A generated column of `JSON_VALUE` or `age` followed the writer's session](a-generated-date-followed-the-writers-session.md) |
| Wrong answer | [A generated column that the replica computes differed for good](a-generated-column-differed-for-good.md) |
| Wrong answer | [A guarded function that builds a row could read a later state than its statement](a-guarded-row-constructor-can-get-its-own-snapshot.md) |
| Wrong answer | [A head answered after a promotion that had left no trace on it, nor on anything that its gate could reach](a-spare-head-opens-if-no-gate-has-seen-the-promotion.md) |
| Wrong answer | [A head denied a table that was changed after its shard's old disk was made](head-denies-a-table-that-an-old-shard-lacks.md) |
| Wrong answer | [A head denied a table while its shard was restored from a dump](head-denied-a-table-while-its-shard-was-restored.md) |
| Wrong answer | [A head kept the foreign tables of an old routing plan](head-kept-the-tables-of-an-old-plan.md) |
| Wrong answer | [A head misread money under another lc_monetary](head-misread-money-under-another-locale.md) |
| Wrong answer | [A head read the wrong shard](head-read-the-wrong-shard.md) |
| Wrong answer | [A head still lost an implicit cast after a restore, or of a `cidr` column](a-head-can-still-lose-an-implicit-cast.md) |
| Wrong answer | [A head that had passed a reader denied tables and values, or showed a user's table](head-that-passed-a-reader-denied-tables.md) |
| Wrong answer | [A head that is restored from a dump could still answer wrongly](a-restored-promoted-head-can-answer-wrongly.md) |
| Wrong answer | [A head that was removed together with its copy answered beside its successor](a-removed-head-answered-beside-its-successor.md) |
| Wrong answer | [A head that was restored from a dump computed conditions in the shards' time zone](a-restored-head-computed-in-the-shards-time-zone.md) |
| Wrong answer | [A head took a null element of an array for the text NULL](head-took-a-null-element-for-text.md) |
| Wrong answer | [A head's old snapshot of a shard outlived the shard's rebuild](old-snapshot-of-a-shard-outlived-its-rebuild.md) |
| Wrong answer | [A join with a LIMIT through a head returned rows that its WHERE excludes](join-with-a-limit-lost-its-conditions.md) |
| Wrong answer | [A kept copy could hand over a row of a lost history](a-kept-copy-handed-over-a-row-of-a-lost-history.md) |
| Wrong answer | [A lagging site was said to have every commit](lagging-site-was-said-to-have-every-commit.md) |
| Wrong answer | [A later report hid DDL that had fired no trigger](a-later-report-hid-unreported-ddl.md) |
| Wrong answer | [A left join through a head showed a posting without its hold](left-join-through-a-head-showed-a-posting-without-its-hold.md) |
| Wrong answer | [A locked partition did not join the selection with its parent](a-locked-partition-did-not-join-the-selection.md) |
| Wrong answer | [A locked signing secret hid a schema change](a-locked-signing-secret-hid-a-schema-change.md) |
| Wrong answer | [A multirange of text was merged under another locale](a-multirange-was-merged-under-another-locale.md) |
| Wrong answer | [A new `include` or `exclude` took effect table by table](a-new-selection-took-effect-table-by-table.md) |
| Wrong answer | [A new data directory began a first sync into a half-converted primary](a-new-data-directory-synced-into-a-half-converted-primary.md) |
| Wrong answer | [A new partition's unique index was made on the table that had had its name](new-partition-lost-its-indexes-to-a-renamed-table.md) |
| Wrong answer | [A parent answered without the rows of an extension's partition](a-parent-answered-without-an-extensions-partition.md) |
| Wrong answer | [A pgvector search lost its nearest rows while they were updated](a-vector-search-lost-its-nearest-rows.md) |
| Wrong answer | [A pin on a head showed a truncated table as empty](a-pin-missed-a-truncate.md) |
| Wrong answer | [A plan keeps an `IMMUTABLE` function's rows across a change of state that is not confirmed](a-plan-outlasts-an-unconfirmed-change-of-state.md) |
| Wrong answer | [A plan kept a replaced function's result at a cut-off](a-plan-kept-a-replaced-functions-result.md) |
| Wrong answer | [A planned promotion changed owners and properties, and listed none](a-promotion-changed-owners-unlisted.md) |
| Wrong answer | [A planned promotion did not notice a writer that touched only sequences, or tables that are not replicated](promotion-missed-a-writer-of-sequences.md) |
| Wrong answer | [A promoted default called the replica's function, which could not be renamed](promoted-default-called-a-function-that-could-not-make-way.md) |
| Wrong answer | [A promoted head could still miss `ONLY`, and then found no rows](a-promoted-head-can-still-miss-only.md) |
| Wrong answer | [A promoted sequence gave values that had been given before](promoted-sequence-gave-values-again.md) |
| Wrong answer | [A promoted sequence was at its start for a while](promoted-sequence-was-at-its-start-for-a-while.md) |
| Wrong answer | [A promoted table took writes although its unique index had failed](a-promoted-table-opened-without-its-unique-index.md) |
| Wrong answer | [A promotion computed indexes, partition keys and materialized views in UTC](a-promotion-computed-in-utc.md) |
| Wrong answer | [A promotion could bring a table in a requested resync forward across DDL that no trigger had reported](promotion-restored-a-table-across-unreported-ddl.md) |
| Wrong answer | [A promotion from PostgreSQL 18 made a generated column a plain one](a-promotion-made-a-generated-column-a-plain-one.md) |
| Wrong answer | [A promotion kept a dropped schema that had held only types or routines](a-promotion-kept-the-schema-of-a-dropped-type.md) |
| Wrong answer | [A promotion made a domain's `NOT NULL` a check](a-promotion-made-a-domains-not-null-a-check.md) |
| Wrong answer | [A promotion made a virtual column its table's last](promotion-moved-a-virtual-column-last.md) |
| Wrong answer | [A promotion missed a `setval` of the source's last second](promotion-misses-a-setval-of-the-last-second.md) |
| Wrong answer | [A promotion overwrote a function of the replica's administrator](promotion-replaced-a-function-of-the-replica.md) |
| Wrong answer | [A promotion rewrote a trigger's name and arguments, or let it miss updates](promotion-rewrote-a-triggers-name-and-arguments.md) |
| Wrong answer | [A promotion said that it had everything, and did not list what it lacked](promotion-was-silent-about-what-it-lacked.md) |
| Wrong answer | [A promotion took other words for a renamed column, and left out indexes and a parent](promotion-took-a-keyword-for-a-renamed-column.md) |
| Wrong answer | [A query that read no table ran a replaced aggregate at a cut-off](a-query-of-no-table-ran-a-new-aggregate-at-a-cutoff.md) |
| Wrong answer | [A reader who had renamed its sessions on the shards could be denied a table during a rebuild](renamed-session-of-a-head-outlasted-a-rebuild.md) |
| Wrong answer | [A reader's prepared statement failed for good, or answered wrongly, after a type was altered](prepared-statement-fails-after-a-type-is-replaced.md) |
| Wrong answer | [A replaced head answered a transaction that had begun early](replaced-head-answered-after-an-early-begin.md) |
| Wrong answer | [A replaced head answered again with new queues](replaced-head-answered-again-with-new-queues.md) |
| Wrong answer | [A replica that was restored without its owners took `FOR SHARE`, and left out rows](restored-replica-took-row-locks.md) |
| Wrong answer | [A replica with another locale, or with `fsync = off`, got only a warning](another-locale-only-warned.md) |
| Wrong answer | [A report at a cut-off ran views and functions that were replaced since](a-cutoff-ran-replaced-code.md) |
| Wrong answer | [A report from an old snapshot undid a concurrent detach](an-old-snapshot-undid-a-concurrent-detach.md) |
| Wrong answer | [A reported rewrite hid one that had fired no trigger](a-reported-rewrite-hid-an-unreported-one.md) |
| Wrong answer | [A restore into a database that Tidemark had filled doubled rows](restore-into-a-filled-database-doubles-rows.md) |
| Wrong answer | [A restore of the source went unnoticed if another commit had the same LSN](restore-with-a-commit-at-the-same-lsn-goes-unnoticed.md) |
| Wrong answer | [A restore with `--disable-triggers` into a filled replica doubled rows](a-restore-without-triggers-doubles-rows.md) |
| Wrong answer | [A restored ZooKeeper gave two heads one epoch](a-restored-zookeeper-gave-two-heads-one-epoch.md) |
| Wrong answer | [A restored database answered with an old state](restored-database-answered-with-an-old-state.md) |
| Wrong answer | [A restored export computed its materialized views in UTC](an-export-was-restored-in-utc.md) |
| Wrong answer | [A restored export showed its owner no rows of a table with forced row security](an-export-hid-all-rows-from-its-owner.md) |
| Wrong answer | [A restored former source stayed open if the data directory was old or lost too](a-former-source-stayed-open-without-its-data-directory.md) |
| Wrong answer | [A restored machine forgot that its site had ceased to wait for closed tables](restored-machine-forgets-that-its-site-had-ceased-to-wait.md) |
| Wrong answer | [A restored source committed below the consistent LSN, and readers saw half of that](restored-source-committed-below-the-consistent-lsn.md) |
| Wrong answer | [A restored source whose clock was early could commit below the consistent LSN](restored-source-with-an-early-clock-commits-below-the-consistent-lsn.md) |
| Wrong answer | [A resume was noted only on a server that stood in for the source](resume-was-noted-only-on-a-stand-in.md) |
| Wrong answer | [A resync that was lost with the queues let a waiting site go back](a-lost-resync-let-a-waiting-site-go-back.md) |
| Wrong answer | [A revert could splice two histories into the physical decoder's stream](a-revert-spliced-the-physical-stream.md) |
| Wrong answer | [A revert spliced a logical stream with `track_commit_timestamp`, or with no slot to spare](a-revert-spliced-a-stream-with-no-second-decoding.md) |
| Wrong answer | [A revert spliced two histories into a walsender's stream, under default settings](a-revert-spliced-the-logical-stream.md) |
| Wrong answer | [A rewrite in an old snapshot left the old values for good](a-rewrite-in-an-old-snapshot-left-the-old-values.md) |
| Wrong answer | [A rollback undid a pin in silence](a-rollback-undid-a-pin.md) |
| Wrong answer | [A schema that the source had dropped was in the promoted database](a-dropped-schema-stays-on-the-replica.md) |
| Wrong answer | [A second site lost the source's functions in a switchover](a-second-site-lost-its-functions-in-a-switchover.md) |
| Wrong answer | [A server's new disk forgot the apply nodes that may reopen its old one](new-disk-forgot-who-may-reopen-the-old-one.md) |
| Wrong answer | [A session's second visit to a cut-off kept a plan of the present](a-second-visit-to-a-cutoff-kept-a-plan-of-the-present.md) |
| Wrong answer | [A single server denied a table before its drop was published](table-was-denied-before-its-drop-was-published.md) |
| Wrong answer | [A site that waits for closed tables opened below what its readers had seen](waiting-site-opened-below-what-readers-had-seen.md) |
| Wrong answer | [A site that was restored to its time as the primary answered, and took writes](a-restored-former-primary-took-writes.md) |
| Wrong answer | [A site went back when a lost copy was taken out of the file](site-went-back-when-a-lost-copy-was-taken-out.md) |
| Wrong answer | [A snapshot from before an upgrade had a null LSN](a-snapshot-from-before-an-upgrade-had-no-lsn.md) |
| Wrong answer | [A source that went back beneath its sessions was followed](a-source-that-went-back-beneath-its-sessions-was-followed.md) |
| Wrong answer | [A spare head opened on a copy that the promotion had asked, and told nothing](a-spare-head-opened-on-a-copy-that-the-promotion-had-asked.md) |
| Wrong answer | [A spliced history was published before its second reading](a-spliced-history-was-published-before-its-second-reading.md) |
| Wrong answer | [A stale ZooKeeper read could let the gate believe a deposed capture](stale-zookeeper-read-let-the-gate-believe-a-deposed-capture.md) |
| Wrong answer | [A statement ran the old function on a deployment's new rows](a-statement-ran-an-old-function-on-new-rows.md) |
| Wrong answer | [A statement that was prepared while its table was closed missed rows for good](statement-prepared-on-a-stand-in-missed-rows.md) |
| Wrong answer | [A subquery or a cursor through a head lost rows, with no fault](a-subquery-through-a-head-lost-rows.md) |
| Wrong answer | [A switchover's comparison missed what only the new primary had](a-switchover-missed-what-only-the-new-primary-had.md) |
| Wrong answer | [A sync or a switchover showed the views and grants of later commits](a-sync-showed-later-definitions.md) |
| Wrong answer | [A table that the replica could not create in any form lost its grants, and users' views denied it](absent-table-lost-its-grants.md) |
| Wrong answer | [A table that the trigger could not describe took an excluded name on the replica](a-failed-description-gave-a-table-an-excluded-name.md) |
| Wrong answer | [A table that was made while its schema joined the selection was unknown](a-table-made-while-its-schema-joins-the-selection-is-unknown.md) |
| Wrong answer | [A table whose rename failed on the replica was said not to exist](table-whose-rename-fails-is-denied.md) |
| Wrong answer | [A table's name was denied for a moment after an unreported swap](a-name-was-denied-between-two-looks.md) |
| Wrong answer | [A table's name was denied for a moment when an older table took it unreported](a-name-was-denied-when-an-older-table-took-it.md) |
| Wrong answer | [A table's new name was denied for a moment when the trigger could not describe it](a-rename-was-lost-when-the-description-failed.md) |
| Wrong answer | [A temporary type hid a table's rewrite and its drop](a-temporary-type-hid-a-tables-rewrite-and-drop.md) |
| Wrong answer | [A transaction is not atomic across promoted shards](promoted-shards-are-not-one-database.md) |
| Wrong answer | [A type that was in use could go with a temporary object unseen](a-type-can-come-to-rest-on-a-temporary-object.md) |
| Wrong answer | [A user's object on the replica answered for a new table of that name](users-object-answers-for-a-new-table.md) |
| Wrong answer | [A user's table answered for a closed table that had no view](a-users-table-answers-for-a-closed-one.md) |
| Wrong answer | [A user's table in a schema that Tidemark may not use answered for a new table](a-table-in-a-private-schema-answered-for-a-new-one.md) |
| Wrong answer | [A user's view goes on calling an aggregate that the source has dropped](a-users-view-keeps-a-former-aggregate.md) |
| Wrong answer | [A user's view lost or swapped the columns that the source renamed in a view](a-users-view-lost-a-renamed-column.md) |
| Wrong answer | [A user's view stayed on the old body of a function](a-users-view-stayed-on-a-replaced-function.md) |
| Wrong answer | [A value kept the name of a temporary table](a-value-kept-the-name-of-a-temporary-table.md) |
| Wrong answer | [A value showed a role's old name](a-value-showed-a-roles-old-name.md) |
| Wrong answer | [A very short restore of the source went unnoticed if its commits had the same LSNs and times](short-restore-with-the-same-commit-times-goes-unnoticed.md) |
| Wrong answer | [A view searched text by the replica's configuration](a-view-searched-text-by-another-configuration.md) |
| Wrong answer | [A view searches text by the replica's built-in dictionary](text-search-goes-by-the-replicas-dictionaries.md) |
| Wrong answer | [A view that was copied to the replica by hand survived a promotion, though it had gone stale](a-stale-copy-of-a-view-survived-a-promotion.md) |
| Wrong answer | [A view that was kept across a change of type dropped trailing spaces](kept-view-dropped-trailing-spaces.md) |
| Wrong answer | [A virtual column outlived an upgrade of the replica's libraries](a-virtual-column-outlived-an-upgrade-of-the-replica.md) |
| Wrong answer | [A virtual column took the collation of its expression](a-virtual-column-took-the-collation-of-its-expression.md) |
| Wrong answer | [A wait confirmed a write of a restored source](a-wait-confirms-a-write-of-a-restored-source.md) |
| Wrong answer | [A waiting site published an LSN at which its copies disagreed](waiting-site-published-where-its-copies-disagreed.md) |
| Wrong answer | [A waiting site went back with queues from before their successors](waiting-site-went-back-with-queues-from-before-their-successors.md) |
| Wrong answer | [After a lost source, a new child cost its parent NOT NULL or the identity, and had stale generated columns](a-new-child-cost-a-promoted-parent-its-constraints.md) |
| Wrong answer | [After a lost source, a promoted parent lacked the rows of a new child](a-promoted-parent-lacked-a-new-childs-rows.md) |
| Wrong answer | [After a lost source, a promotion gave a renamed column's checks and policies to its namesake](promotion-bound-definitions-to-a-columns-namesake.md) |
| Wrong answer | [After a lost source, a promotion kept the old bound of a user's type without saying so](promotion-kept-an-old-bound-without-saying-so.md) |
| Wrong answer | [After a lost source, a promotion lacked a view on a table that was just renamed, and a new partition's defaults](promotion-misses-a-view-and-a-default-after-unread-ddl.md) |
| Wrong answer | [After a lost source, a promotion left out a new table that was partitioned by a built-in expression](promotion-left-out-a-parent-with-a-built-in-key.md) |
| Wrong answer | [After a lost source, a promotion left out a partitioned table that had just got a partition](promotion-leaves-out-the-parent-of-a-new-partition.md) |
| Wrong answer | [After a lost source, a promotion left out a partitioned table that was made in the last moments](promotion-left-out-a-new-partitioned-table.md) |
| Wrong answer | [After a lost source, a promotion left out a table that was partitioned by a user's function or type in the last moments](promotion-leaves-out-a-parent-whose-key-was-not-read.md) |
| Wrong answer | [After a lost source, a promotion missed the last bounds of an enum or a domain](promotion-missed-the-last-bounds-of-an-enum.md) |
| Wrong answer | [After a lost source, a promotion took a column or a function for a table that was just renamed](promotion-takes-a-column-for-a-renamed-table.md) |
| Wrong answer | [After a lost source, a promotion went by a partition's old bound, and by columns' old names](promotion-kept-a-partitions-old-bound.md) |
| Wrong answer | [After a lost source, a table that had just left its parent lacked its checks](a-former-child-lost-its-checks-in-a-promotion.md) |
| Wrong answer | [After a lost source, a table that was made in the last moments took duplicates](promoted-table-of-the-last-moments-took-duplicates.md) |
| Wrong answer | [After a promotion, look-ups missed rows that lay outside their partition's bound](promoted-partitions-held-rows-outside-their-bounds.md) |
| Wrong answer | [After a promotion, the gate opened the site's spare head](a-spare-head-opened-beside-the-promoted-one.md) |
| Wrong answer | [After a promotion, views, policies, checks and triggers compared `citext` as `text`](a-promotion-compared-citext-as-text.md) |
| Wrong answer | [After a step of the source's clock, a skew in time is loose in a backlog](a-skew-in-time-is-loose-in-a-backlog-after-a-clock-step.md) |
| Wrong answer | [After the way back, an excluded table's sequence and type were there twice](the-way-back-doubled-what-an-excluded-table-uses.md) |
| Wrong answer | [After two bad disks, a copy could take up frames that were written again half way](frames-that-were-written-again-were-taken-up-half-way.md) |
| Wrong answer | [An edit of stop words that was undone, or that a session had not read, went unnoticed](an-undone-edit-of-stop-words-went-unnoticed.md) |
| Wrong answer | [An emptied head denied all tables during a full resync](emptied-head-denied-tables-during-a-full-resync.md) |
| Wrong answer | [An excluded partition silently shortened its parent](an-excluded-partition-shortened-its-parent.md) |
| Wrong answer | [An export had half a transaction when its cut-off's name moved](an-export-mixed-two-states.md) |
| Wrong answer | [An export took a later view's rows for a dropped table's](an-export-took-a-view-for-a-dropped-table.md) |
| Wrong answer | [An export's sequence was below its rows](an-exported-sequence-was-below-its-rows.md) |
| Wrong answer | [An extension's type compared and sorted as text](an-extensions-type-compared-as-text.md) |
| Wrong answer | [An initial sync left out a table that was dropped just after its snapshot](initial-sync-left-out-a-table-dropped-after-its-snapshot.md) |
| Wrong answer | [An old snapshot ran an aggregate that had been replaced since](an-old-snapshot-runs-a-replaced-aggregate.md) |
| Wrong answer | [An old snapshot read old rows by a new view](an-old-snapshot-read-by-a-new-view.md) |
| Wrong answer | [An old snapshot saw empty tables after a rebuild](old-snapshot-saw-empty-tables-after-a-rebuild.md) |
| Wrong answer | [An old source that was restored answered, and took writes](restored-old-source-answered-and-took-writes.md) |
| Wrong answer | [An older description gave a table its former name back after an unreported rename](an-older-description-undid-an-unreported-rename.md) |
| Wrong answer | [An older description undid a `DETACH` that no trigger had reported](an-older-description-undid-an-unreported-detach.md) |
| Wrong answer | [A parent was opened again with a partition that had left it](a-parent-reopened-with-a-partition-that-had-left.md) |
| Wrong answer | [An only head opened while the head that had left the file still had its lease](only-head-opened-within-its-predecessors-lease.md) |
| Wrong answer | [An only head that left the file with its copy went on answering](head-that-left-the-file-goes-on-answering.md) |
| Wrong answer | [An open cursor followed a change of `tidemark.as_of`](a-cursor-follows-a-change-of-as-of.md) |
| Wrong answer | [An unusual spelling hid a concurrent detach](an-unusual-spelling-hid-a-concurrent-detach.md) |
| Wrong answer | [Another version of the source's locale was not refused](another-version-of-the-locale-was-not-refused.md) |
| Wrong answer | [DDL that a failover of the source had lost reached the replica](ddl-that-a-failover-lost-reached-the-replica.md) |
| Wrong answer | [DDL that fired no event trigger showed half a transaction](ddl-without-a-trigger-shows-half-a-transaction.md) |
| Wrong answer | [During a promotion, ordinary readers got 42501 for their schema](a-promotion-denied-readers-their-schema.md) |
| Wrong answer | [During a promotion, readers of a table with row security get 42501](a-promotion-denies-readers-a-limited-table.md) |
| Wrong answer | [Dynamic SQL saw a changed type at a cut-off](dynamic-sql-saw-a-new-label-at-a-cutoff.md) |
| Wrong answer | [Edited stop words went unnoticed for good](edited-stop-words-went-unnoticed.md) |
| Wrong answer | [Invoice numbers repeated after a failover](invoice-numbers-repeated-after-a-failover.md) |
| Wrong answer | [Many views arrived after the rows of their commit](many-views-arrived-after-their-commit.md) |
| Wrong answer | [Nodes acted on configuration files that disagreed](nodes-act-on-files-that-disagree.md) |
| Wrong answer | [Nothing guarded a cut-off during an upgrade](nothing-guarded-a-cutoff-during-an-upgrade.md) |
| Wrong answer | [On PostgreSQL 18, a promotion can lose the name of a `NOT NULL`](a-promotion-can-lose-a-not-nulls-name.md) |
| Wrong answer | [On a promoted head, a statement with `ONLY` found no rows, a parent fired the wrong triggers, and an aggregate could misread a date](promoted-head-differs-from-a-table.md) |
| Wrong answer | [On the way back, `consistent_lsn()` fell to that of the first switchover](consistent-lsn-fell-on-the-way-back.md) |
| Wrong answer | [One shard of a kept site was overwritten, and a promotion mixed two histories](one-shard-of-a-kept-site-was-overwritten.md) |
| Wrong answer | [Promoted shards took duplicates in a unique index](promoted-shards-took-duplicates.md) |
| Wrong answer | [Replayed definitions could be out of date, with nothing said](replayed-definitions-could-be-out-of-date-unsaid.md) |
| Wrong answer | [The consistent LSN went back when the queues were new, or had an old disk too](consistent-lsn-went-back-with-new-or-old-queues.md) |
| Wrong answer | [The gate forgot that a table was closed, when a rebuilt copy disagreed about since when](gate-forgot-that-a-table-was-closed-beside-a-rebuilt-copy.md) |
| Wrong answer | [The only site's head went on answering beside its promoted copy](only-sites-head-answered-beside-its-promoted-copy.md) |
| Wrong answer | [The physical decoder's rows were published before its audit, and most were never audited](physical-decoders-rows-are-published-unaudited.md) |
| Wrong answer | [The replica showed a commit that still waited for a synchronous standby, though it held up nothing](commit-that-only-waited-for-a-standby-was-shown.md) |
| Wrong answer | [The search for `ONLY` slowed a promoted head, refused comments and strings, and was blind to a rule's join and a table's own policy](the-search-for-only-slowed-a-promoted-head.md) |
| Wrong answer | [The shards kept a closed table's last whole rows as of different LSNs](shards-keep-last-whole-rows-of-different-lsns.md) |
| Wrong answer | [The source's default isolation level was not carried](the-default-isolation-level-was-not-carried.md) |
| Wrong answer | [The way back restored a dropped extension, and a column's old `STORAGE`](the-way-back-restored-a-dropped-extension-and-an-old-storage.md) |
| Wrong answer | [The way back revived an unlogged table's old rows and columns](the-way-back-revived-an-unlogged-table.md) |
| Wrong answer | [Three restored nodes opened their restored replica, and forgot a pause](a-restored-cluster-opened-its-restored-replica.md) |
| Wrong answer | [Through a head, a JSON path was computed in the shards' time zone](shards-computed-a-json-path-in-their-own-time-zone.md) |
| Wrong answer | [Through a head, a condition lost its implicit casts, and a sort its `COLLATE "default"`](a-head-lost-the-implicit-casts-of-a-condition.md) |
| Wrong answer | [Through a head, some conditions were computed in the shards' time zone](shards-computed-a-condition-in-their-own-time-zone.md) |
| Wrong answer | [Through a parent, a virtual column had the value of the member's expression](a-parent-showed-its-members-virtual-values.md) |
| Wrong answer | [Through a pooler in transaction mode, `check` broke the application, and floats were copied rounded](a-transaction-pooler-kept-tidemarks-settings.md) |
| Wrong answer | [Two heads answered after a copy beyond a partition was replaced under its address](a-copy-replaced-under-its-address-lets-two-heads-answer.md) |
| Wrong answer | [Two heads answered after a copy was added during a partition](an-added-copy-let-two-heads-answer.md) |
| Wrong answer | [Two heads answered after a second was added during an outage](two-heads-answered-after-a-second-was-added.md) |
| Wrong answer | [Types that were kept as text compared and sorted as text, unasked](types-kept-as-text-compare-as-text.md) |
| Wrong answer | [Unreported DDL was missed if it was undone, or its table altered again, before capture looked](unreported-ddl-was-hidden-by-what-followed.md) |
| Wrong answer | [While its promotion was ending, a head computed conditions in the shards' time zone](a-head-computed-in-the-shards-time-zone-during-its-promotion.md) |
| Wrong answer | [With `plain-role`, a name led to the namesake of a view, function or operator](a-plain-role-let-a-name-lead-to-its-namesake.md) |
| Wrong answer | [With `plain-role`, a reader was answered without its role's settings](a-plain-role-answered-without-a-roles-settings.md) |
| Wrong answer | [With quoted names, a join of two portions lost its conditions](quoted-join-of-portions-lost-its-conditions.md) |
| Wrong answer | [Without a superuser, and after a restore, `pg_dump` of a table had no rows](only-and-pg-dump-treat-a-table-as-a-view.md) |
| Wrong answer | [`FROM ONLY` showed the children's rows](only-showed-the-childrens-rows.md) |
| Wrong answer | [`FROM ONLY` showed the children's rows after a quote, in a policy, and in some functions](only-was-missed-after-a-quote.md) |
| Wrong answer | [`ONLY` in a function behind a view showed the children's rows](only-behind-a-view-showed-the-childrens-rows.md) |
| Wrong answer | [`enum_range()` gave today's labels at a cut-off](enum-functions-gave-todays-labels-at-a-cutoff.md) |
| Wrong answer | [`fan_out` swapped day and month for a reader with a German `DateStyle`](fan-out-swapped-day-and-month.md) |
| Wrong answer | [`pause` exited with 0 while the replica still moved](pause-succeeded-while-a-site-still-moved.md) |
| Wrong answer | [`pg_dump` of a head, or with a wide pattern, exited with 0 and had no rows](dump-of-a-head-had-no-rows.md) |
| Wrong answer | [`pg_dump` of a replica's table exited with 0, and had no rows](dump-of-a-table-had-no-rows.md) |
| Wrong answer | [`promote --replica COPY` left the head answering, and could make two primaries](a-copy-was-promoted-beside-its-head.md) |
| Wrong answer | [`promote` reported success on a site that was restored to its time as the primary](promote-took-a-restored-former-primary-for-promoted.md) |
| Wrong answer | [`resync --all` moved the consistent LSN backward if the replica was restored with the source](resync-went-below-what-restored-copies-had-shown.md) |
| Wrong answer | [`retire` exited with 0 beside a server that it could not reach](retire-succeeded-beside-a-server-that-was-down.md) |
| Wrong answer | [`right()` in a generated column could differ between minor releases](right-differed-between-minor-releases.md) |
| Wrong answer | [`verify` did not see what an `xml` value had lost, and a sync lost it needlessly](verify-did-not-see-what-xml-had-lost.md) |
| Wrong answer | [`verify` exited with 0 though an index that it could not read in full was damaged](verify-does-not-read-indexes.md) |
| Wrong answer | [`verify` found no difference though a GIN or GiST index of the replica lacked a row](verify-missed-rows-that-a-gin-index-lacks.md) |
| Wrong answer | [`verify` found no difference though an index of the replica lacked a row](verify-missed-a-damaged-index.md) |
| Wrong answer | [`verify` found no difference while a row lay on the wrong shard](verify-missed-a-row-on-the-wrong-shard.md) |
| Wrong answer | [`wait --lsn` took another replicator's replica for its own](wait-for-an-lsn-took-any-replica.md) |
| Wrong answer | [`wait --whole` exited with 0 while a table was closed](wait-whole-succeeded-while-a-table-was-closed.md) |
| Wrong answer | [`wait_for_lsn` returned at once for a commit that another site lacked](wait-for-lsn-returned-early-during-a-switchover.md) |
| Wrong answer | [`wait` and `resync TABLE` were satisfied by lost WAL in stopped queues](stopped-queues-satisfied-wait-on-a-restored-source.md) |
| Security | [`pg_read_all_data` could read rows on their way to a table with row security](storage-was-readable-before-its-row-security.md) |
| Security | [An open transaction calls a dropped function on later commits](an-open-transaction-calls-a-dropped-function.md) |
| Security | [An owner could change the source's views, routines and sequences on real tables](an-owner-could-change-the-sources-views-on-real-tables.md) |
| Security | [A query that began in a parallel worker read all rows of a table with row security](a-query-that-began-in-a-parallel-worker-was-not-asked-about.md) |
| Security | [A REVOKE was lost in a session that a head took for Tidemark's own](revoke-was-lost-in-a-session-that-a-head-took-for-its-own.md) |
| Security | [A REVOKE was lost on a head that had passed a reader](revoke-on-a-head-that-passed-a-reader-was-lost.md) |
| Security | [A REVOKE was lost on a head, with an old snapshot or on the placeholder of an ordinary change](revoke-with-an-old-snapshot-is-lost-on-a-head.md) |
| Security | [A SECURITY DEFINER function that could not be handed over ran with Tidemark's rights](security-definer-function-stayed-tidemarks.md) |
| Security | [A `REVOKE EXECUTE` on an extension's function was not carried](a-revoke-on-an-extensions-function-was-not-carried.md) |
| Security | [A `REVOKE` from a role that had just been renamed was never made](a-revoke-missed-a-renamed-role.md) |
| Security | [A `REVOKE` on a partitioned table missed its replaced view](a-revoke-missed-a-parents-replaced-view.md) |
| Security | [A change of owner in the source's last moments was undone by a promotion](lost-change-of-owner-is-undone-by-a-promotion.md) |
| Security | [A comment on a temporary table stopped `destroy`](a-comment-on-a-temporary-table-stopped-destroy.md) |
| Security | [A copy that capture cannot reach gets new rows, and keeps old memberships](a-copy-that-capture-cannot-reach-keeps-old-memberships.md) |
| Security | [A cut-off gave a dismissed role its access back](a-cutoff-gave-a-dismissed-role-its-access-back.md) |
| Security | [A cut-off gave a right back through a table's policy](a-view-asked-through-a-policy-at-a-cutoff.md) |
| Security | [A database's owner became a superuser by choosing Tidemark's role](a-databases-owner-became-superuser-by-choosing-tidemarks-role.md) |
| Security | [A full resync still left some grants to another table](a-full-resync-left-some-grants-to-another-table.md) |
| Security | [A function in `public` ran as the source's superuser](a-function-in-public-ran-as-the-sources-superuser.md) |
| Security | [A function that a policy calls went by the replica's catalogs](carried-definitions-go-by-the-replicas-catalogs.md) |
| Security | [A grant on a parent or a view led to a table that lacked its trigger](grant-on-a-parent-or-view-bypassed-a-missing-trigger.md) |
| Security | [A real table that was replaced gave a column's grant to the column that had taken its name](a-replaced-real-table-gave-a-grant-to-another-column.md) |
| Security | [A head gave a lost column's grants and views to another](head-gave-a-lost-columns-grants-to-another.md) |
| Security | [A head opened with memberships and settings that the source had taken back](a-head-opened-with-old-memberships.md) |
| Security | [A head sent the shards' password in clear though told not to](head-sent-the-password-in-clear.md) |
| Security | [A head takes a revoked membership back from a copy that was down](a-head-takes-old-roles-from-a-copy-that-was-down.md) |
| Security | [A late packet of a dead capture gave a revoked membership back](a-late-packet-gave-a-revoked-membership-back.md) |
| Security | [A member of `pg_read_all_data` on the replica can read staged rows of a table with row security](a-reader-of-all-data-sees-staged-rows.md) |
| Security | [A migration undid a `REVOKE` on a replica with default privileges](default-privileges-undid-a-revoke.md) |
| Security | [A mistyped connection string showed its password, or named a local database](a-mistyped-connection-string-showed-its-password.md) |
| Security | [A new gate could publish commits ahead of the roles](a-new-gate-could-publish-ahead-of-the-roles.md) |
| Security | [A new role under a renamed owner's name passed row security for ten minutes](a-new-role-took-a-renamed-owners-exemption.md) |
| Security | [A note could be read from another role's sequence, with the installer's rights](a-note-could-be-read-from-a-strangers-sequence.md) |
| Security | [A password on the command line showed for a moment at every start](password-on-the-command-line-shows-for-a-moment.md) |
| Security | [A placeholder's grant to `PUBLIC` could reach another table's view](a-placeholders-grant-could-reach-another-tables-view.md) |
| Security | [A planned promotion let a read-only role write](a-promotion-let-a-read-only-role-write.md) |
| Security | [A policy can reach the replica's catalogs unnoticed](a-policy-can-reach-the-catalogs-unnoticed.md) |
| Security | [A policy that looks a name up showed hidden rows](a-policy-went-by-the-replicas-catalogs.md) |
| Security | [A policy went by the replica's information schema](a-policy-went-by-the-replicas-information-schema.md) |
| Security | [A policy's operator gave a revoked right back at a cut-off](a-policys-operator-gave-a-right-back-at-a-cutoff.md) |
| Security | [A promoted database ignored a role's new setting](a-promoted-database-ignored-a-roles-new-setting.md) |
| Security | [A promotion adopted an ordinary role's function of the replica](promotion-adopted-an-ordinary-roles-function.md) |
| Security | [A promotion gave a schema of the replica's own to a user of the source](promotion-gave-a-replicas-schema-to-a-source-user.md) |
| Security | [A promotion gave a superuser as owner to a view that a schema's owner had swapped in](promotion-gave-a-swapped-view-a-superuser-as-owner.md) |
| Security | [A promotion gave a table the readers of another, if their schemas had been swapped](promotion-gave-a-table-the-readers-of-a-swapped-schema.md) |
| Security | [A promotion lent a user's code any schema that the user mentioned](promotion-lent-any-schema-that-a-user-mentioned.md) |
| Security | [A promotion let a user of the source into a schema of the replica's own](promotion-opens-a-replicas-schema-to-a-source-user.md) |
| Security | [A promotion lost the database's read-only default, and exited with 0](a-promotion-lost-the-read-only-default.md) |
| Security | [A promotion made a grant that was passed on the owner's](a-promotion-changed-a-grants-grantor.md) |
| Security | [A promotion made a table's grants without its row security](grants-were-made-without-their-row-security.md) |
| Security | [A promotion ran an ordinary role's function that a superuser's called by name](promotion-runs-a-function-that-a-superusers-calls-by-name.md) |
| Security | [A promotion ran the code of an ordinary role's table that a superuser's function reads](a-promotion-ran-the-code-of-a-table-that-a-superusers-function-reads.md) |
| Security | [A promotion showed a table's owner the rows that forced row security hides](a-promotion-showed-an-owner-hidden-rows.md) |
| Security | [A promotion took an object of the replica for the source's of that name](promotion-took-a-namesake-for-the-sources-object.md) |
| Security | [A promotion's refresh ran the check of another role's child as a superuser](a-promotions-refresh-ran-a-childs-check-as-superuser.md) |
| Security | [A publication with a name like Tidemark's stopped replication](a-publication-with-a-like-name-stopped-replication.md) |
| Security | [A reader went on reading after a REVOKE, through what it had built before a schema change](a-revoked-reader-went-on-reading-a-former-view.md) |
| Security | [A reader's column grant passed to another column](a-column-grant-passed-to-another-column.md) |
| Security | [A reader's function with a low cost was called for unpublished rows](readers-function-sees-unpublished-rows.md) |
| Security | [A reader's grant passed to another table in a full resync](a-grant-passed-to-another-table-in-a-full-resync.md) |
| Security | [A reading that was stored late brought back the roles of its time](a-late-reading-brought-back-old-roles.md) |
| Security | [A renamed schema is open to roles that the source keeps out](a-renamed-schema-is-open-to-everyone.md) |
| Security | [A replan forgot the recorded roles](a-replan-forgot-the-recorded-roles.md) |
| Security | [A replica user's function ran with Tidemark's rights](a-replica-users-function-ran-with-tidemarks-rights.md) |
| Security | [A resync of everything turned a user's view into a table's, with that user's grants](resync-of-all-took-over-a-users-view.md) |
| Security | [A revoked intermediate authority was accepted if `root.crt` had it](a-revoked-intermediate-in-root-crt-was-accepted.md) |
| Security | [A revoked member could still set a role that reads all data](a-revoked-member-could-set-a-strong-role.md) |
| Security | [A revoked member could still set a role with `BYPASSRLS`, or `pg_read_all_data` itself](a-revoked-member-could-set-a-role-that-bypasses-row-security.md) |
| Security | [A revoked member could still set an ordinary role, and a view showed it that role's rows](a-revoked-member-could-set-a-role-that-a-view-asks-for.md) |
| Security | [A role read later commits for a moment after it had lost a membership](changes-of-roles-arrive-after-later-commits.md) |
| Security | [A role with `CREATEROLE` could have `verify` run its code as a superuser](a-role-named-tidemark-views-was-trusted.md) |
| Security | [A role's old setting came back after the source had reset it](a-reset-setting-of-a-role-came-back.md) |
| Security | [A routine that returns a cursor gives a revoked right back at a cut-off](a-refcursor-gives-a-right-back-at-a-cutoff.md) |
| Security | [A schema's name vouched for the source's history](a-schemas-name-vouched-for-the-sources-history.md) |
| Security | [A schema's owner on the replica swapped a type after it had been checked](a-schemas-owner-swapped-a-type-after-its-check.md) |
| Security | [A statement that had missed a `REVOKE` read later commits](a-statement-that-missed-a-revoke-read-later-commits.md) |
| Security | [A stranger could take an installation's name](a-stranger-can-take-an-installations-name.md) |
| Security | [A stranger's advisory lock kept a table closed](a-strangers-advisory-lock-kept-a-table-closed.md) |
| Security | [A stranger's advisory lock made a table's updates fail](a-strangers-advisory-lock-made-updates-fail.md) |
| Security | [A stranger's function could be called if Tidemark's schema was dropped by hand](a-stranger-can-replace-a-schema-that-is-dropped-by-hand.md) |
| Security | [A stranger's function could be called if the schema of `tidemark grants` was dropped by hand](a-stranger-could-replace-the-schema-of-the-grants.md) |
| Security | [A stranger's function was called on a replication connection, although the check before it had failed](a-strangers-function-was-called-on-a-replication-connection.md) |
| Security | [A stranger's schema in the place of a dropped one was called with Tidemark's rights](a-schema-in-the-place-of-a-dropped-one-was-called.md) |
| Security | [A stranger's schema or application name passed for Tidemark's](a-strangers-names-passed-for-tidemarks.md) |
| Security | [A sync ran an ordinary role's function that a superuser's calls by name](a-sync-ran-a-function-that-a-superusers-calls-by-name.md) |
| Security | [A table that is made while it is being excluded reaches the replica for a moment](table-made-during-a-change-of-selection-leaves-late.md) |
| Security | [A table that was locked when capture started kept all changes of roles from arriving](a-locked-table-kept-roles-from-arriving.md) |
| Security | [A table's owner became a superuser of the source](a-tables-owner-became-superuser-of-the-source.md) |
| Security | [A table's owner hid a schema change from the trigger](an-owner-hid-a-schema-change-from-the-trigger.md) |
| Security | [A user of the replica could pose as one of Tidemark's sessions](a-replicas-user-could-pose-as-tidemarks-session.md) |
| Security | [A user of the source can take the name of a table that exists only on the replica](a-sources-user-can-take-a-name-on-the-replica.md) |
| Security | [A user's default privileges opened a superuser's view in a promotion](default-privileges-opened-another-roles-view.md) |
| Security | [A user's temporary type ran with another role's rights](temporary-type-ran-with-another-roles-rights.md) |
| Security | [A user's view was given a table's rows, and kept its grants](a-users-view-was-given-a-tables-rows.md) |
| Security | [A view made the event trigger lock any table for an ordinary role](a-view-made-the-trigger-lock-any-table.md) |
| Security | [A view that was made on a placeholder never worked, and without a superuser a REVOKE on one was lost](privileges-do-not-pass-through-a-placeholder.md) |
| Security | [After 4.2 billion transactions, a revoked grant came back](a-revoked-grant-came-back-after-a-lap-of-ids.md) |
| Security | [After REASSIGN OWNED, the former owner reads later commits for some seconds](a-former-owner-reads-later-commits.md) |
| Security | [After `REASSIGN OWNED`, a view's readers got its former owner's rows](a-reassigned-view-showed-its-former-owners-rows.md) |
| Security | [After a full resync, anyone could read a table that had a kept name](table-that-took-a-kept-name-was-public.md) |
| Security | [After a lost source, a promotion made a grant that had been revoked](promotion-made-a-grant-that-had-been-revoked.md) |
| Security | [After a promotion to a newer release, a policy let all rows pass](policy-meant-something-else-on-a-newer-release.md) |
| Security | [After a promotion, a former view let readers past row security](former-view-bypassed-row-security.md) |
| Security | [After a promotion, a user's view called a frozen copy of the source's function](a-promotion-froze-the-routines-of-users-views.md) |
| Security | [After a promotion, an ordinary role's table answered under an administrator's name](a-promotion-gives-a-contested-name-to-the-sources-table.md) |
| Security | [After a restore, a user's view could be given to the role that reads everything](a-users-view-could-get-the-views-owner.md) |
| Security | [An `exclude` that matched nothing sent its table to the replica without a word](an-exclude-that-matched-nothing-was-silent.md) |
| Security | [An early grant on a table opened the schema `public`, which the source had closed](an-early-grant-opened-a-closed-public-schema.md) |
| Security | [An index on the replica ran a user's function that a trusted one calls by name](an-index-ran-a-function-that-a-trusted-one-calls-by-name.md) |
| Security | [An upgrade removed `security_barrier` from a table's view](an-upgrade-removed-a-security-barrier.md) |
| Security | [An upgrade showed its backlog by old definitions, and without row security](an-upgrade-showed-its-backlog-by-old-definitions.md) |
| Security | [Another role could take the name of the schema that a schema change was about to need](name-of-a-retired-schema-could-be-guessed.md) |
| Security | [Another role's table was taken for a closed table's last whole rows](another-roles-table-was-taken-for-the-last-whole-rows.md) |
| Security | [Another user could write to a bookie by hanging up at once](another-user-could-write-to-a-bookie-by-hanging-up.md) |
| Security | [Any local user could read the queues' files in a data directory that was made beforehand](queue-files-were-readable-by-local-users.md) |
| Security | [Any role could close a partitioned table](any-role-closed-a-partitioned-table.md) |
| Security | [Any role could have others' queries of a partitioned table refused](a-namesake-had-every-query-of-a-parent-refused.md) |
| Security | [Any role could stop a site with a temporary view](any-role-could-stop-a-site-with-a-temporary-view.md) |
| Security | [Any user of the machine could read the queues of `run`](any-local-user-read-the-queues-of-run.md) |
| Security | [Any user of the machine could read the queues of a cluster without TLS](cluster-without-tls-trusts-local-users.md) |
| Security | [DDL in a snapshot from before the sync reported the grants of that time](ddl-in-a-snapshot-from-before-the-sync-reports-old-grants.md) |
| Security | [Default privileges let a role become a superuser while a promotion stopped the source](default-privileges-opened-the-schema-of-a-stop.md) |
| Security | [Default privileges on the replica opened Tidemark's own tables](default-privileges-opened-tidemarks-own-tables.md) |
| Security | [Default privileges reached Tidemark's schema on the source](default-privileges-reached-tidemarks-schema-on-the-source.md) |
| Security | [Dropping a role on the source gave it its revoked memberships back](a-dropped-role-got-its-memberships-back.md) |
| Security | [Functions that give rights were open to all during a promotion](functions-were-open-to-all-during-a-promotion.md) |
| Security | [In a parallel worker, a cut-off gave a dismissed role its access back](a-parallel-worker-gave-a-right-back-at-a-cutoff.md) |
| Security | [On a single server, a REVOKE on a table that was being renamed was lost](revoke-during-a-rename-was-lost-on-a-single-server.md) |
| Security | [On the former source, a table's storage had no row security](the-old-sources-storage-had-no-row-security.md) |
| Security | [Planning a query ran an ordinary role's function as a superuser in a promotion](planning-ran-a-computed-function-in-a-promotion.md) |
| Security | [Readers of the replica got past the source's row security and column grants](row-security-and-column-grants-were-dropped.md) |
| Security | [The delegated upgrade trusted any event triggers](the-delegated-upgrade-trusted-any-event-triggers.md) |
| Security | [The gate ran a user's function on a head, as a superuser](gate-ran-a-users-function-on-a-head.md) |
| Security | [The owner of a schema could put its own view in a table's place](a-schemas-owner-could-swap-a-tables-view.md) |
| Security | [The owner of a source's table ran SQL of its choice on the replica](a-source-tables-owner-ran-sql-on-the-replica.md) |
| Security | [The owner of two schemas on a head could read another table through its portions](swapped-schemas-opened-a-tables-portions-on-a-head.md) |
| Security | [The owner of two schemas on the replica could swap their views](the-owner-of-two-schemas-can-swap-their-views.md) |
| Security | [The way back granted by the old source's default privileges](a-promotion-applied-the-replicas-default-privileges.md) |
| Security | [The way back restored a revoked grant on a column, or stopped at one](the-way-back-restored-a-revoked-column-grant.md) |
| Security | [The way back restored rights that had been revoked on the new primary](the-way-back-restored-revoked-rights.md) |
| Security | [What the source had revoked on a catalog or a language was open again after a promotion](revocations-came-back-after-a-promotion.md) |
| Security | [With `plain-role`, a REVOKE did not reach a view that was given to another role](a-revoke-missed-a-view-that-was-given-away.md) |
| Security | [Without TLS, another user of the machine could pose as a stopped node](without-tls-another-user-can-pose-as-a-stopped-node.md) |
| Security | [Without a superuser on the replica, a promotion undid a change of owner in the source's last moments](plain-role-undoes-a-lost-change-of-owner.md) |
| Security | [`BYPASSRLS` that the source had taken away held on the replica](a-lost-attribute-held-on-the-replica.md) |
| Security | [`REVOKE SET OPTION` was not followed](a-revoked-set-option-still-held.md) |
| Security | [`pg_database_owner` stood for the owner of the replica's database](pg-database-owner-stood-for-the-replicas-owner.md) |
| Security | [`promote` beside a stopped `run` replicates a table that the file excludes](promotion-beside-a-stopped-run-takes-an-excluded-table.md) |
| Security | [`promote` beside stopped nodes replicated a table that their file excludes](promotion-beside-stopped-nodes-takes-an-excluded-table.md) |
| Security | [`reload --like` took a renamed role's grant from the source for the operator's own](reload-like-copied-a-renamed-roles-grant.md) |
| Security | [`resync --all` beside a stopped `run` copied a table that the file excludes](resync-of-all-copied-an-excluded-table.md) |
| Security | [`sslmode=verify-full` accepted a revoked certificate](verify-full-accepted-a-revoked-certificate.md) |
| Security | [`verify` ran a user's view that was swapped in while it compared](verify-ran-a-view-that-was-swapped-in.md) |
| Stop | [A switchover on real tables kept a guard in a replaced view or routine](a-switchover-kept-a-guard-in-a-replaced-view.md) |
| Stop | [`pg_dump` failed on a real table with row security, and `verify` on an index of an owner's function](pg-dump-failed-on-a-real-table-with-row-security.md) |
| Stop | [A promotion could not pass a table that was closed as the source was lost](a-promotion-could-not-pass-a-table-closed-at-the-last.md) |
| Stop | [`resync` waited for ever for a renamed table that had failed](resync-waited-for-a-renamed-table-that-had-failed.md) |
| Stop | [`reload --like` failed beside row security](reload-like-failed-beside-row-security.md) |
| Stop | [A frozen gate's collector blocked every schema change](a-frozen-gates-collector-blocked-every-schema-change.md) |
| Stop | [A promotion left out indexes that real tables had in part](a-promotion-left-out-indexes-that-real-tables-had-in-part.md) |
| Stop | [A reading of the definitions refused readers for a change that had long been published](a-late-reading-refused-readers-again.md) |
| Stop | [A user's DDL failed while a promotion of real tables removed Tidemark's schema](ddl-failed-while-a-promotion-tidied.md) |
| Stop | [One sync gave sites of both layouts the rows of the first](a-sync-gave-both-layouts-the-rows-of-one.md) |
| Stop | [A restarted replica kept writers from the primary](a-restarted-replica-kept-writers-from-the-primary.md) |
| Stop | [A worker was refused a function inside a savepoint](a-worker-was-refused-a-function-inside-a-savepoint.md) |
| Stop | [A wait for a relation's extension lock made a large transaction start again](a-wait-for-an-extension-lock-restarted-the-batch.md) |
| Stop | [A worker that outlived its leader cost the server one background worker for good](a-worker-that-outlived-its-leader-cost-the-server-a-process.md) |
| Stop | [300,000 columns of excluded tables crashed the node at every start](excluded-columns-filled-the-heap.md) |
| Stop | [A ZooKeeper that had gone back gave out ledger ids again, and capture stopped](restored-zookeeper-gives-out-ledger-ids-again.md) |
| Stop | [A `GRANT` on the replica failed while a definition was tried again](a-grant-on-the-replica-failed-beside-a-retry.md) |
| Stop | [A `REVOKE` from one role stopped other roles' views from before a schema change](a-revoke-stops-other-roles-views-on-a-former-view.md) |
| Stop | [A backup of a replica by `pg_dumpall`, or with `--create`, restores nothing](a-dump-with-its-database-restores-nothing.md) |
| Stop | [A batch that took over two minutes was tried again for ever](slow-batch-is-tried-again-for-ever.md) |
| Stop | [A batch whose table had left the selection stopped the site for good](a-batch-on-a-table-that-had-left-stopped-the-site.md) |
| Stop | [A bookie leaked ZooKeeper sessions during an outage](a-bookie-leaked-zookeeper-sessions.md) |
| Stop | [A bookie never started again once ZooKeeper had lost its data](bookies-refused-a-new-zookeeper.md) |
| Stop | [A bookie that was stopped while it started kept its port](an-interrupted-bookie-kept-its-port.md) |
| Stop | [A bookie's own files kept a small disk full](a-bookies-own-files-keep-a-small-disk-full.md) |
| Stop | [A change to an unused type closed every table at earlier cut-offs](an-unused-type-closed-every-table-at-a-cutoff.md) |
| Stop | [A change to thousands of tables at once overflowed the replica's lock table](views-of-many-tables-overflow-the-lock-table.md) |
| Stop | [A channel's wait for a moved row had no end](wait-for-a-moved-row-has-no-end.md) |
| Stop | [A new label of an enum stopped a site of real tables that waited for a closed table](a-new-label-stopped-a-waiting-site-of-real-tables.md) |
| Stop | [A promotion of real tables lost the grants that roles had passed on](a-promotion-of-real-tables-lost-passed-on-grants.md) |
| Stop | [A child's plain column under a generated one stopped a switchover behind the fence](a-childs-plain-column-stopped-a-switchover.md) |
| Stop | [A client that sends each query as a cursor could neither read a cut-off nor pin](a-client-with-cursors-could-not-choose-a-cutoff.md) |
| Stop | [A clone took the idle slot of the original](a-clone-can-still-pass-for-the-original.md) |
| Stop | [A cluster of one node stopped when a second was added to its file](a-cluster-of-one-node-could-not-grow.md) |
| Stop | [A command that root ran shut out the cluster's own user](roots-command-shut-out-the-clusters-own-user.md) |
| Stop | [A commit of the physical decoder passed for a restore when a walsender read it again](a-physical-commit-across-a-renamed-label-passed-for-a-restore.md) |
| Stop | [A commit that came again with other changes stopped the site](a-commit-that-comes-again-with-other-changes-stops-the-site.md) |
| Stop | [A commit that was open across a renamed label passed for a restore](a-commit-across-a-renamed-label-passed-for-a-restore.md) |
| Stop | [A commit whose changes were all rolled back was taken for a restore of the source](empty-commit-was-taken-for-a-restore.md) |
| Stop | [A copied file could change another replicator's sites](a-copied-file-changed-another-replicators-sites.md) |
| Stop | [A data directory from before the last `resync --all` stopped replication](data-directory-from-before-a-resync-of-all.md) |
| Stop | [A declared GIN or partial index ended the compaction of undo](a-declared-index-ended-compaction.md) |
| Stop | [A destroyed replicator's direction outranked its successor's](destroyed-replicators-direction-outranked-the-next.md) |
| Stop | [A domain over `name` closed a partitioned table at its first partition](a-domain-over-name-closed-a-partitioned-table.md) |
| Stop | [A drill on a restored head promoted the shards of the original](a-drill-on-a-restored-head-promoted-the-original-shards.md) |
| Stop | [A failure between two actions put a copy's session out of step for good](a-failed-upkeep-put-a-copys-session-out-of-step.md) |
| Stop | [A first copy at a new address left the second site behind](a-first-copy-at-a-new-address-left-the-second-site-behind.md) |
| Stop | [The guards of real tables refused a switchover's own session](the-guards-refused-a-switchovers-own-session.md) |
| Stop | [A full disk left ZooKeeper's epochs out of order](a-full-disk-left-zookeepers-epochs-out-of-order.md) |
| Stop | [A grant to a stand-in stopped the way back](a-stand-ins-grant-stopped-the-way-back.md) |
| Stop | [A guarded function that builds a row denied a view at the present](a-guard-needed-the-use-of-a-private-schema.md) |
| Stop | [A head could not redefine a view that has a text column](a-head-could-not-redefine-a-view-with-text.md) |
| Stop | [A head kept a wrong password after the password file was put right](a-head-kept-a-password-that-had-been-taken-back.md) |
| Stop | [A head stayed on the copy that lacked a cut-off](a-head-read-the-copy-that-lacked-a-cutoff.md) |
| Stop | [A head that loses power soon after it was installed never opened again](head-stays-closed-after-an-early-power-loss.md) |
| Stop | [A job that drops inactive slots stopped replication](a-job-that-drops-inactive-slots-takes-tidemarks.md) |
| Stop | [A large migration in one transaction exhausted the heap](large-migration-exhausts-the-heap.md) |
| Stop | [A large row found no room in a heap that was mostly free](a-large-row-found-no-room-in-a-split-heap.md) |
| Stop | [A large transaction that retried DDL stopped the walsender for good](retried-ddl-stopped-the-walsender.md) |
| Stop | [A large transaction that retried `RENAME VALUE` stopped the walsender](a-retried-rename-of-a-label-stopped-the-walsender.md) |
| Stop | [A larger heap left a catalog in the history that no copy had](a-larger-heap-left-a-catalog-that-no-copy-had.md) |
| Stop | [A late fence from the earlier queues kept a site closed](late-fence-from-earlier-queues-keeps-a-site-closed.md) |
| Stop | [A long comment killed capture, and large definitions broke a promotion](long-definitions-killed-capture-and-broke-promotion.md) |
| Stop | [A long transaction made a rebuild from the source start over at `queue.cap`](long-transaction-made-a-rebuild-start-over-at-the-cap.md) |
| Stop | [A lost connection after a rollback of many savepoints passed for a restore](a-rollback-of-many-savepoints-passed-for-a-restore.md) |
| Stop | [A moved row that was lost before a schema change was awaited for ever](lost-moved-row-before-a-schema-change-is-awaited-for-ever.md) |
| Stop | [A namesake or a comment kept a policy from being carried](a-namesake-or-a-comment-kept-a-policy-from-being-carried.md) |
| Stop | [A new aggregate with two overloads closed every table at earlier cut-offs](a-new-overloaded-aggregate-closed-a-cutoff.md) |
| Stop | [A new head refused unchanged tables at a cut-off](a-new-head-refuses-unchanged-tables-at-a-cutoff.md) |
| Stop | [A new partition gave the rightful readers of a view 42501](a-new-partition-denied-the-readers-of-a-view.md) |
| Stop | [A node and a first copy that returned empty left the other copies and the heads behind](a-fresh-start-left-the-other-copies-behind.md) |
| Stop | [A node hung at its start, without a word](node-hung-at-its-start-without-a-word.md) |
| Stop | [A node that has lost its queues takes its own old sessions for another Tidemark](a-node-takes-its-own-old-sessions-for-another-tidemark.md) |
| Stop | [A node that is cut off from the databases alone keeps its role](node-cut-off-from-its-databases-keeps-its-role.md) |
| Stop | [A node with an old data directory stood still until someone removed it](node-with-an-old-data-directory-stood-still.md) |
| Stop | [A partition's foreign key with `ON DELETE SET NULL (column)` named another column](a-partitions-foreign-key-named-another-column.md) |
| Stop | [A plain role that was a superuser for a while has lost its views](role-that-was-a-superuser-has-lost-its-views.md) |
| Stop | [A plain role's promotion leaves out a grant that was passed on](a-plain-roles-promotion-leaves-out-a-passed-on-grant.md) |
| Stop | [A planned promotion gave up on nodes that were still starting](a-planned-promotion-gave-up-on-nodes-that-were-starting.md) |
| Stop | [A planned promotion refused a partition key with a collation of its own](promotion-refused-a-partition-keys-collation.md) |
| Stop | [A planned promotion set off a pending `resync --all`, and left readers refused](a-planned-promotion-set-off-a-resync-and-left-it.md) |
| Stop | [A policy on a column named `pg_type` denied its table](a-policy-on-a-column-named-pg-type-denied.md) |
| Stop | [A policy's new function still closed its table at earlier cut-offs](a-policys-new-function-can-close-a-table-at-a-cutoff.md) |
| Stop | [A power loss soon after a restart left a gap in ZooKeeper's log, and the cluster did not start](a-power-loss-left-a-gap-in-zookeepers-log.md) |
| Stop | [A primary key `WITHOUT OVERLAPS` closed its table](a-key-without-overlaps-closed-its-table.md) |
| Stop | [A promoted database had three closed tables when it became a source](promoted-database-had-closed-tables-as-a-source.md) |
| Stop | [A promoted site that got an empty database was not built until the gate restarted](an-emptied-promoted-site-waits-for-a-restart.md) |
| Stop | [A promotion after a switchover did not resume without a data directory](promotion-after-a-switchover-did-not-resume-elsewhere.md) |
| Stop | [A promotion left an ordinary role's objects out if functions were not public by default](a-promotion-needed-public-functions.md) |
| Stop | [A promotion left out a function that returns a table's rows, if the replica had the same](promotion-keeps-a-function-that-returns-a-former-views-rows.md) |
| Stop | [A promotion made a new table's deferrable constraint immediate](promotion-made-a-deferred-constraint-immediate.md) |
| Stop | [A promotion of a replica older than 18 could leave out a parent that has a virtual column](promotion-to-17-trips-over-a-parents-virtual-column.md) |
| Stop | [A promotion or switchover went ahead with what its dry run had refused](a-promotion-went-ahead-with-what-its-dry-run-refused.md) |
| Stop | [A promotion stopped behind the fence at every attempt, with no writable database](promotion-stopped-behind-the-fence-at-a-partition-key.md) |
| Stop | [A promotion that had to take back a change to very many tables ran out of locks](promotion-overflows-the-lock-table.md) |
| Stop | [A promotion took Tidemark's own login for a writer](own-login-was-taken-for-a-writer.md) |
| Stop | [A promotion took a carried type away from users' tables and views](a-promotion-took-a-carried-type-from-users-tables.md) |
| Stop | [A publication of all tables on the replica stopped it](a-publication-on-the-replica-stopped-it.md) |
| Stop | [A range type that was carried by mistake kept its first table closed](a-carried-range-type-blocked-its-table.md) |
| Stop | [A read that hung on a frozen copy stopped the site at the next DDL](read-on-a-frozen-copy-stops-the-site.md) |
| Stop | [A reader that Tidemark may not end held up a schema change, and all tables](superusers-session-holds-up-a-schema-change.md) |
| Stop | [A reader's view could hold up a schema change, and so the replica](a-readers-view-can-hold-up-a-schema-change.md) |
| Stop | [A rebuild failed while a queue's last frame was trimmed](a-rebuild-failed-on-a-queue-with-no-frame-left.md) |
| Stop | [A rebuild of all shards that was cut short went on with one](rebuild-of-all-shards-that-was-cut-short-went-on-with-one.md) |
| Stop | [A refused role that was dropped and at once made again stayed refused](a-role-that-was-made-again-stayed-refused.md) |
| Stop | [A renamed range type stopped `resync --all`, if the replica's role was no superuser](renamed-range-type-stops-a-plain-roles-resync.md) |
| Stop | [A replica and a node that both returned empty waited for an operator](replica-and-node-that-returned-empty-waited-for-an-operator.md) |
| Stop | [A replica from a backup waited for an operator if the data directory was lost and the source had restarted](old-replica-without-a-directory-needs-an-operator-after-a-restart-of-the-source.md) |
| Stop | [A replica from a backup waited for an operator if the data directory was lost too](an-old-replica-without-a-directory-waited-for-an-operator.md) |
| Stop | [A replica with a disk from before the queues were rebuilt ended the node at every start](replica-from-before-the-queues-ended-the-node.md) |
| Stop | [A replica's backup from before a drill was not rebuilt](a-backup-from-before-a-drill-was-not-rebuilt.md) |
| Stop | [A replica's dump with a user's materialized view does not restore in one transaction](dump-with-a-users-materialized-view-does-not-restore.md) |
| Stop | [A restart behind a large transaction filled the bookie's disk, and replication stopped](a-restart-filled-the-bookies-disk.md) |
| Stop | [A restored head could not redefine a view whose column asks for the default collation](a-restored-head-could-not-redefine-a-view.md) |
| Stop | [A retired site's records passed to a later site of its name](a-retired-sites-records-passed-to-its-namesake.md) |
| Stop | [A role in another encoding stopped capture](a-role-in-another-encoding-stopped-capture.md) |
| Stop | [A role stayed on a node that had lost its link to the bookies, or from an only apply node](a-role-stayed-on-a-node-that-lacked-one-link.md) |
| Stop | [A rolled-back `DROP` stopped capture after a restart](a-rolled-back-drop-stopped-capture-after-a-restart.md) |
| Stop | [A routine with two guards did not compile](a-routine-with-two-guards-did-not-compile.md) |
| Stop | [A schema of more than some 85,000 columns stopped capture for good](catalog-outgrows-a-znode.md) |
| Stop | [A second Tidemark on a restored replica took or dropped the slot of the original](a-restored-replica-took-the-slot-of-the-original.md) |
| Stop | [A second site that missed the last capture needed an operator once the node and the first copy were lost](second-site-needs-an-operator-once-the-records-are-lost.md) |
| Stop | [A shard waited for good for a moved row that another had dropped](shard-waited-for-a-row-that-a-closed-table-had-dropped.md) |
| Stop | [A single server that waits for closed tables did not reopen without a gate](waiting-server-did-not-reopen-without-a-gate.md) |
| Stop | [A site of a known name at the primary's former address was taken for the source](a-site-at-the-primarys-former-address-is-taken-for-the-source.md) |
| Stop | [A site that was down kept a resynced table closed on the others](lost-site-keeps-a-table-closed-on-the-others.md) |
| Stop | [A site that went down during a switchover was never rebuilt](a-site-that-missed-a-switchover-was-never-rebuilt.md) |
| Stop | [A slow link to the bookies stopped the queues for good](a-slow-link-to-the-bookies-stopped-the-queues.md) |
| Stop | [A source that a promotion had stopped was not found among several hosts](stopped-source-was-not-found-among-several-hosts.md) |
| Stop | [A source without its timeline's history file was not followed](a-source-without-its-history-file-was-not-followed.md) |
| Stop | [A spare copy kept the former state from being promoted](a-spare-copy-kept-a-former-state-from-being-promoted.md) |
| Stop | [A spare copy swept what its deferred views needed](a-spare-copy-swept-what-its-deferred-views-needed.md) |
| Stop | [A spare copy that froze during its rebuild stopped the site](frozen-copy-in-a-rebuild-stops-the-site.md) |
| Stop | [A spare copy whose disk hung during its rebuild stopped the site](copy-whose-disk-hangs-in-a-rebuild-stops-the-site.md) |
| Stop | [A spare head denied what the source had granted](a-spare-head-denied-what-the-source-had-granted.md) |
| Stop | [A statement that was prepared just after another session's pin was refused at that pin](a-prepared-statement-was-refused-at-a-shared-pin.md) |
| Stop | [A superuser's function could not call an extension's revoked function](a-superusers-function-lost-an-extensions-function.md) |
| Stop | [A switchover closed tables if an ordinary role owned the database](an-ordinary-owner-of-the-database-closed-tables.md) |
| Stop | [A switchover from 18 to an older release failed at another site's generated column](convert-failed-at-another-sites-generated-column.md) |
| Stop | [A table owner's `pg_dump` failed after a promotion](a-table-owners-dump-failed-after-a-promotion.md) |
| Stop | [A table stayed closed if only a virtual column named a user's collation](a-virtual-columns-collation-is-not-followed.md) |
| Stop | [A table that closed during a sync kept the whole site closed](a-table-that-closed-during-a-sync-closed-the-site.md) |
| Stop | [A table that had become a view stopped a switchover behind the fence](a-table-that-became-a-view-stopped-a-switchover.md) |
| Stop | [A table that its refills kept locked was never resynced](a-table-that-its-refills-kept-locked-was-never-resynced.md) |
| Stop | [A table that lost its row security was denied while its parent or partition kept some](a-table-without-row-security-was-denied-for-its-family.md) |
| Stop | [A table that was dropped during the checks crashed `promote`](a-table-dropped-during-the-checks-crashed-promote.md) |
| Stop | [A table that was often truncated was never resynced](a-table-that-was-often-truncated-was-never-resynced.md) |
| Stop | [A table whose key's index had another collation than its column stayed closed](key-with-another-collation-stays-closed.md) |
| Stop | [A table with a virtual column stayed closed if its key had another equality than its column](key-with-its-own-equality-beside-a-virtual-column.md) |
| Stop | [A transaction with very many savepoints made capture start over for ever](many-savepoints-make-capture-start-over.md) |
| Stop | [A type that no table used any more stopped a switchover, or closed a later table](an-unused-type-stopped-a-switchover-or-a-later-table.md) |
| Stop | [A type that was made anew and looked unchanged closed its tables for good](a-type-that-came-back-closed-its-tables-for-good.md) |
| Stop | [A user who took two names held up the whole site](a-second-name-held-up-the-site.md) |
| Stop | [A user's `REFRESH MATERIALIZED VIEW` was taken for a restore](a-refresh-was-taken-for-a-restore.md) |
| Stop | [A user's function that never returned held up a promotion behind the fence](endless-function-holds-up-a-promotion.md) |
| Stop | [A user's view on a carried view blocked the way back from a switchover](a-view-on-a-carried-view-blocked-the-way-back.md) |
| Stop | [A view whose owner is a member of `pg_read_all_data` denied everyone](a-view-of-a-role-that-reads-all-data-denied-everyone.md) |
| Stop | [A wait for a turn at a wide row counted as a lost connection](a-wait-for-a-wide-row-counted-as-a-lost-connection.md) |
| Stop | [After a change of password, a head refused new readers until the gate restarted](a-head-kept-a-shards-old-password.md) |
| Stop | [After a lost source, a promotion could not get past a serial column that had just been renamed or dropped](promotion-stopped-at-a-renamed-serial-column.md) |
| Stop | [After a lost source, a promotion took a type in a policy for a column](a-promotion-took-a-policys-type-for-a-column.md) |
| Stop | [After a new label, a function with `RAISE EXCEPTION` was refused at a cut-off](raise-exception-was-taken-for-a-handler.md) |
| Stop | [After a power loss, a sync or rebuild waited for two hours](power-loss-hung-a-connection-for-two-hours.md) |
| Stop | [After a reload, `run` could not follow a site to another address](reload-refused-a-site-that-had-moved.md) |
| Stop | [After a restore with `--no-acl`, no ordinary role could read](a-restore-without-privileges-locked-readers-out.md) |
| Stop | [After a restore, users' objects lost the carried types and functions](a-restore-took-a-type-from-a-users-table.md) |
| Stop | [After a spare copy was rebuilt from the source, the gate could discard the intact copies of all shards](rebuilt-spare-copy-makes-the-gate-discard-intact-ones.md) |
| Stop | [After a switchover, a renamed schema `public` closed the tables that use its types](a-renamed-schema-public-closed-tables-after-a-switchover.md) |
| Stop | [After an ordinary failover, `promote --replica` refused the only head left](the-only-head-left-was-refused-as-replaced.md) |
| Stop | [After an unseen change of key, a channel waited for ever for a moved row](half-of-a-moved-row-was-sent.md) |
| Stop | [After any function was replaced, a pooled session got 40001 for good](a-pooled-session-was-refused-for-good-after-a-deployment.md) |
| Stop | [After new queues, in-step mode held a shard at an earlier capture's time for ever](in-step-mode-held-a-shard-at-an-earlier-captures-time.md) |
| Stop | [After new queues, the head never moved to a spare copy](head-never-moved-to-a-spare-copy-after-new-queues.md) |
| Stop | [After several outages of ZooKeeper, a node never saw a bookie come back](bookies-were-never-seen-again.md) |
| Stop | [After the first reload, a restart ignored an edit of the sites or nodes](a-restart-ignored-an-edited-file.md) |
| Stop | [After the first site had been promoted, `run` did not start, and the other site was not fed](run-did-not-start-after-a-drill-on-the-first-site.md) |
| Stop | [After unseen DDL and a `TRUNCATE`, a kill could leave a channel at a barrier for ever](decoders-differ-at-a-truncate-after-unseen-ddl.md) |
| Stop | [An altered view blocked an upgrade](an-altered-view-blocked-an-upgrade.md) |
| Stop | [An array of a user's type closed its table for good](an-array-of-a-users-type-closed-its-table.md) |
| Stop | [An empty table that was closed held a waiting site until the queues were half full](empty-closed-table-held-a-waiting-site-for-good.md) |
| Stop | [An error from a user's function stopped a promotion behind the fence](users-error-stopped-a-promotion-behind-the-fence.md) |
| Stop | [An event trigger that logs DDL in a table made a planned promotion fail](ddl-audit-trigger-made-a-planned-promotion-fail.md) |
| Stop | [An export did not restore if a cast's function had an overload](an-exported-cast-named-no-overload.md) |
| Stop | [An export exited with 0, and did not restore](an-export-did-not-restore.md) |
| Stop | [An idle reader held up a rebuild, and with it the other site](idle-reader-held-up-a-rebuild-and-the-other-site.md) |
| Stop | [An intact third shard was refilled when two others needed the source in a row](intact-third-shard-was-refilled-with-two-others.md) |
| Stop | [An old data directory brought an ended pause back](old-data-directory-brought-an-ended-pause-back.md) |
| Stop | [An old replica and an empty node together waited for an operator](old-replica-and-empty-node-needed-an-operator.md) |
| Stop | [Another heap and new queues, both inside a commit with a wide row, stopped the replica](record-of-the-heaps-is-lost-with-the-data-directory.md) |
| Stop | [Apply sessions grew with every schema change, until the replica could not keep up](apply-sessions-grow-with-every-schema-change.md) |
| Stop | [Behind a pooler, an idle reader held up a schema change, and all tables](a-reader-was-not-evicted-behind-a-pooler.md) |
| Stop | [Behind a slow link, a site never got through a backlog](reads-over-a-slow-link-timed-out-and-were-repeated-for-ever.md) |
| Stop | [Beside a promoted first site, `resync --all` and a start without the data directory were refused](a-promoted-first-site-has-to-leave-the-configuration.md) |
| Stop | [Bulk loads during a pause, or very wide rows, exhausted the heap at every start](large-items-exhaust-the-heap.md) |
| Stop | [Capture did not start if an old ZooKeeper listed ledgers that a bookie had half removed](old-zookeeper-lists-ledgers-that-a-bookie-half-removed.md) |
| Stop | [Capture kept its role if its link to the bookies lost only large packets](capture-keeps-its-role-on-a-link-that-loses-large-packets.md) |
| Stop | [Capture waited for bookies that were taken out of the configuration](a-cluster-cannot-lose-most-of-its-bookies-by-configuration.md) |
| Stop | [Captures with different heaps judged a very large row differently](captures-with-different-heaps-judge-a-row-differently.md) |
| Stop | [Commands used the password of the last `run`, though the file had a new one](commands-used-the-password-of-the-last-run.md) |
| Stop | [DDL beside a long exclusive lock held back the grants at a promotion](ddl-beside-a-long-lock-counts-as-unread.md) |
| Stop | [During a promotion, a `SECURITY DEFINER` routine ran as its caller](a-promotion-runs-a-definers-routine-as-its-caller.md) |
| Stop | [During a promotion, a reader with grants from two roles got 42501](a-promotion-denies-a-column-that-was-passed-on.md) |
| Stop | [Emptying all materialized views stopped replication](emptying-all-materialized-views-stopped-replication.md) |
| Stop | [Frames above the gate kept the bookie's disk full](frames-above-the-gate-keep-the-disk-full.md) |
| Stop | [Frames that were all applied kept the bookie's disk full](applied-frames-kept-the-disk-full.md) |
| Stop | [Half a replay skipped a barrier after the queues were lost](half-a-replay-skipped-a-barrier-after-the-queues-were-lost.md) |
| Stop | [If a chosen copy died in a promotion, no command promoted its peer](a-promotion-cannot-do-without-its-chosen-copy.md) |
| Stop | [Index builds on the source kept a sync from ever creating its tables](index-builds-keep-a-sync-from-creating-its-tables.md) |
| Stop | [Intact shards were emptied and refilled with one that only lacked frames](intact-shards-were-refilled-with-one-that-lacked-frames.md) |
| Stop | [Key updates in a large transaction starved the channel that they waited for](key-updates-starved-the-channel-they-waited-for.md) |
| Stop | [Ledgers that were only on two lost disks stopped replication](ledgers-on-no-bookie-stopped-replication.md) |
| Stop | [No gate started after a site was retired without the source](no-gate-started-after-a-retirement-without-the-source.md) |
| Stop | [No ordinary role could read a head whose functions were not public by default](no-plain-role-could-read-a-hardened-head.md) |
| Stop | [Nobody could log in to take a sealed source back](a-sealed-source-let-nobody-in.md) |
| Stop | [On 18, an inherited `NOT NULL` stopped a switchover, or became the child's own](an-inherited-not-null-stopped-a-switchover.md) |
| Stop | [On a promoted head, a `DELETE` of a parent's own rows failed](a-delete-of-a-parents-own-rows-failed.md) |
| Stop | [On a promoted head, the word "only" in data slowed statements, and could fail a `COPY`](the-word-only-in-data-hurt-a-promoted-head.md) |
| Stop | [One `GRANT ALL` on 18 stopped the way back to 15](the-way-back-to-15-stopped-after-grant-all.md) |
| Stop | [One batch took a wide row from each of its channels, and exhausted the heap](one-batch-took-a-wide-row-from-each-channel.md) |
| Stop | [One damaged ZooKeeper log kept the other members waiting](a-damaged-zookeeper-log-kept-the-other-members-waiting.md) |
| Stop | [One silent copy stopped the site at the next key update](silent-copy-stopped-the-site-at-a-key-update.md) |
| Stop | [One update of thousands of partitions overflowed the replica's lock table](update-of-many-partitions-overflows-the-lock-table.md) |
| Stop | [Overlapping refills kept a table from its resync](overlapping-refills-keep-a-table-from-its-resync.md) |
| Stop | [Publishing a change to many tables ran out of locks](publishing-released-names-twice.md) |
| Stop | [Raising `queue.copies` from 1 to 3 stopped capture](raising-the-copies-of-the-queues-stopped-capture.md) |
| Stop | [Readers of a head could take all connections of a copy](readers-take-the-connections-of-a-copy.md) |
| Stop | [Replacing a policy's function closes its table at earlier cut-offs](a-replaced-policy-function-closes-a-table-at-a-cutoff.md) |
| Stop | [Rows that raise a notice hung the initial sync](notices-hung-the-initial-sync.md) |
| Stop | [Shards rebuilt each other in turn, if keys of large rows were updated](shards-rebuild-each-other-in-turn.md) |
| Stop | [Shards that wait for closed tables stopped for good when a type was replaced](waiting-shards-stopped-at-a-replaced-type.md) |
| Stop | [Some 50,000 commits with DDL during a pause stopped capture for good](backlog-of-ddl-outgrows-a-listing.md) |
| Stop | [Superusers on a head could take all connections of a copy](superusers-on-a-head-take-the-connections-of-a-copy.md) |
| Stop | [The first enum stopped a head whose database an ordinary role owned](the-first-enum-stopped-a-head-of-an-ordinary-owner.md) |
| Stop | [The first enum stopped a site whose database an ordinary role owned](the-first-enum-stopped-a-database-of-an-ordinary-owner.md) |
| Stop | [The first sync never ended, because of an index's function](the-first-sync-never-ended-over-an-index-function.md) |
| Stop | [The key of a displaced table stopped a switchover after a clean dry run](a-displaced-tables-key-stopped-a-switchover.md) |
| Stop | [The manual's call of `tidemark.create_index()` failed as read-only](the-manuals-create-index-failed-as-read-only.md) |
| Stop | [The missing library of an unused extension stopped capture](a-missing-library-of-an-unused-extension-stopped-capture.md) |
| Stop | [The queues' client deadlocked while a bookie started](queue-client-deadlocked-while-a-bookie-started.md) |
| Stop | [The remembered direction took the primary for a new site](remembered-direction-took-the-primary-for-a-new-site.md) |
| Stop | [The right source was not followed if the queues had been made for a restored one](the-right-source-was-not-followed-after-a-lost-data-directory.md) |
| Stop | [The rollback of a job with many savepoints stopped apply for good](rollback-of-many-savepoints-stopped-apply.md) |
| Stop | [The rows of a large transaction refused ordinary roles](rows-of-a-large-transaction-refused-ordinary-roles.md) |
| Stop | [The word "execute" in a comment kept a promoted table closed, after a clean dry run](a-word-in-a-comment-kept-a-promoted-table-closed.md) |
| Stop | [Two captures at once could lower a note on the source](two-captures-could-lower-a-note.md) |
| Stop | [Two of three nodes did not come back from an upgrade](two-of-three-nodes-waited-after-an-upgrade.md) |
| Stop | [Under a pause, nothing recovered from a lost slot and lost queues](a-pause-refused-the-only-way-out.md) |
| Stop | [Unrelated `CREATE TYPE`s kept a resync or first sync from ending](unrelated-enums-void-a-resync.md) |
| Stop | [Values that compress well crashed a throttled capture](values-that-compress-well-crashed-a-throttled-capture.md) |
| Stop | [While a cut-off was kept, a new function that returns a row failed](a-guard-broke-a-function-that-returns-a-row.md) |
| Stop | [With `[existing]`, a lost replica could not be replaced at a new address](existing-servers-refused-a-replacement-at-a-new-address.md) |
| Stop | [With `row_security = off`, a table's owner was denied its own table](row-security-off-denied-a-tables-owner.md) |
| Stop | [With `track_counts = off`, old row versions were never removed](old-versions-stay-without-statistics.md) |
| Stop | [With a fetch size, JDBC could not confirm a cut-off in the string that sets it](a-drivers-set-passed-for-an-open-cursor.md) |
| Stop | [With a plain role, `check` and `resync --all` failed if a schema got its first table after `tidemark grants`](plain-role-is-refused-a-schema-with-its-first-table.md) |
| Stop | [With a plain role, a pinned parallel report was told that its pin had ended](a-parallel-worker-missed-its-pin.md) |
| Stop | [With a plain role, a rebuild from the source failed for good on a newer table](rebuild-with-a-plain-role-failed-on-a-newer-table.md) |
| Stop | [With a plain role, the first start was refused if a table was created after `tidemark grants`](first-start-with-a-plain-role-refuses-a-newer-table.md) |
| Stop | [With a second site, *convert* failed for good if a new OID equalled an old one](convert-failed-where-an-old-oid-met-a-new-one.md) |
| Stop | [Without a gate, a head whose disk was from before its last restart stayed closed](head-from-an-earlier-epoch-stays-closed.md) |
| Stop | [`certs` refused a file that turns on the keepers](certs-refused-a-file-with-keepers.md) |
| Stop | [`destroy` in a clone of the source dropped the slot of the original](destroy-in-a-clone-dropped-the-originals-slot.md) |
| Stop | [`destroy` with a restored backup of the replica dropped the original's slot](destroy-on-a-restored-backup-dropped-the-originals-slot.md) |
| Stop | [`promote --source-lost --replica` read another release's layout](promotion-read-another-layout.md) |
| Stop | [`promote --source-lost` accepted another replicator's replica if that answered late](promote-accepted-a-foreign-replica-that-answered-late.md) |
| Stop | [`promote --source-lost` gave up on nodes that were still starting](promotion-gave-up-on-nodes-that-were-starting.md) |
| Stop | [`reload --stopped` stored shards with which no node starts](reload-of-stopped-nodes-stored-shards-that-do-not-fit.md) |
| Stop | [`reload` took a stale copy for one that had moved](reload-took-a-stale-copy-for-a-moved-one.md) |
| Stop | [`retire` closed another replicator's database](retire-closed-another-replicators-database.md) |
| Stop | [`run` exited if it started before its databases](run-exited-if-it-started-before-its-databases.md) |
| Stop | [`run` exited if it started while a database had no room](run-exited-if-it-started-beside-a-full-server.md) |
| Stop | [`run` exits if it starts on a full disk](run-exits-if-it-starts-on-a-full-disk.md) |
| Stop | [`run` refused a new site whose name sorts first](run-refused-a-new-site-that-sorts-first.md) |
| Stop | [`verify` ended with a stack trace if a table was dropped while it counted its pages](verify-failed-on-a-table-that-was-being-dropped.md) |
| Stop | [`wait` took a source that the physical decoder reads for a restored one](wait-took-the-physical-decoder-for-a-restore.md) |
| Stop | [A repeated batch ended its own quarantine](a-repeated-batch-ended-its-own-quarantine.md) |
| Harm to the source | [A `GRANT` failed beside a transaction that dropped the table's key](grant-fails-beside-a-dropped-key.md) |
| Harm to the source | [A brief lock on a system catalog failed users' DDL](a-brief-lock-on-a-catalog-failed-users-ddl.md) |
| Harm to the source | [A capture that froze during an audit held up an index build](a-capture-frozen-in-an-audit-held-up-an-index-build.md) |
| Harm to the source | [A composite key made the user's own publication refuse updates](composite-key-breaks-a-publication-with-a-column-list.md) |
| Harm to the source | [A concurrent detach failed on a table that the installer could not lock](a-concurrent-detach-failed-on-a-hosted-source.md) |
| Harm to the source | [A failed promotion gave the source back with other grantors, and without its setting](failed-promotion-changed-the-sources-grantors.md) |
| Harm to the source | [A generated column looked changed for ever if its text search had an accent in its name](text-search-with-an-accent-always-looked-changed.md) |
| Harm to the source | [A lock on a note held up the users' index builds, and the status gave a false cause](a-locked-note-held-up-index-builds.md) |
| Harm to the source | [A long `CREATE TABLE AS` failed if it spanned `resync --all` or `destroy`](long-statement-fails-across-a-full-resync.md) |
| Harm to the source | [A plain role's promotion disconnected the source's clients, and then failed at a superuser's session](promotion-disconnected-clients-and-failed-at-a-superuser.md) |
| Harm to the source | [A planned promotion that lost the source's standby left the source stopped](promotion-that-lost-the-standby-left-the-source-stopped.md) |
| Harm to the source | [A procedure that commits in a loop held the slot back, though the standby was healthy](long-procedure-held-the-slot-back.md) |
| Harm to the source | [A promotion that did not happen left the source read-only](failed-promotion-left-the-source-read-only.md) |
| Harm to the source | [A promotion that was killed left the source stopped, if the next attempt could not get as far](killed-promotion-leaves-the-source-stopped.md) |
| Harm to the source | [A promotion that was killed while it waited for a standby stopped the source later](killed-promotion-stopped-the-source-later.md) |
| Harm to the source | [After a commit with a time in the future, the source kept all WAL](a-commit-from-the-future-held-the-slot-back.md) |
| Harm to the source | [After a killed promotion, `destroy`, or `promote` with an empty replica, left the source stopped](destroy-left-the-stop-of-a-killed-promotion.md) |
| Harm to the source | [After a refused `run`, `destroy` removed another replicator's slot](refused-run-made-destroy-remove-another-slot.md) |
| Harm to the source | [After a switchover the owner's `pg_dump` failed, also after `destroy`](the-owners-dump-failed-after-a-switchover.md) |
| Harm to the source | [An index build waited for `check`](an-index-build-waited-for-the-check.md) |
| Harm to the source | [Behind a stalled copy, each new capture made the source keep more WAL](each-new-capture-kept-more-wal.md) |
| Harm to the source | [Commands went by the old direction on a machine whose node had missed a switchover](commands-went-by-a-node-that-missed-a-switchover.md) |
| Harm to the source | [Light DDL in an old snapshot locked out everyone](light-ddl-in-an-old-snapshot-locked-out-everyone.md) |
| Harm to the source | [The gate's empty commit waited for the source's synchronous standby](gates-empty-commit-waited-for-a-standby.md) |
| Harm to the source | [The notes on the source made an ordinary role's `pg_dump` fail](notes-made-an-owners-dump-fail.md) |
| Harm to the source | [The old slot kept all WAL after the node and the replica had returned empty](slot-was-orphaned-when-node-and-replica-returned-empty.md) |
| Harm to the source | [The second decoding reread every open batch, again and again](the-second-decoding-reread-every-open-batch.md) |
| Harm to the source | [The source stayed closed while a promotion hung on a site that was cut off](a-frozen-site-kept-the-source-closed.md) |
| Harm to the source | [The statements that undo a promotion's stop could leave the source refusing all writes](undoing-a-stop-left-its-triggers-in-force.md) |
| Harm to the source | [Tidemark undid the user's own replica identity](tidemark-undid-the-users-replica-identity.md) |
| Harm to the source | [Tidemark's own commits waited for a synchronous standby](tidemarks-own-commits-waited-for-a-standby.md) |
| Harm to the source | [Under the physical decoder, the source kept ever more WAL](slot-was-advanced-ever-more-rarely.md) |
| Harm to the source | [While Tidemark was stopped, updates failed during `DROP INDEX CONCURRENTLY` of an identity index](update-fails-while-an-identity-index-is-dropped.md) |
| Harm to the source | [With `exit_on_error`, DDL on the source ended its session](exit-on-error-ended-a-session-at-its-ddl.md) |
| Harm to the source | [With `pg_temp` first on the search path, `DROP INDEX CONCURRENTLY` failed](pg-temp-on-the-path-failed-a-concurrent-drop.md) |
| Harm to the source | [With a login trigger that writes, an interrupted promotion locked everyone out of the source](login-trigger-locked-everyone-out-of-the-source.md) |
| Harm to the source | [`ALTER TABLE` failed beside Tidemark's `GRANT`](alter-table-failed-beside-tidemarks-grant.md) |
| Harm to the source | [`CREATE INDEX CONCURRENTLY` on the source waited for a `verify` that only waited](index-build-waits-for-a-stalled-verify.md) |
| Harm to the source | [`CREATE INDEX CONCURRENTLY` on the source waited for a sync that hung](index-build-waits-for-a-hung-sync.md) |
| Harm to the source | [`CREATE INDEX CONCURRENTLY` on the source waited for a throttled backlog](index-build-waits-for-a-throttled-decoder.md) |
| Harm to the source | [`CREATE INDEX CONCURRENTLY` on the source waited for a throttled walsender](index-build-waited-for-a-throttled-walsender.md) |
| Harm to the source | [`CREATE INDEX CONCURRENTLY` on the source waited while the queues did not answer](index-build-waited-while-the-queues-did-not-answer.md) |
| Harm to the source | [`SET UNLOGGED` failed in a definer's routine, and locked its table before its statement](set-unlogged-failed-in-a-routine-and-locked-early.md) |
| Harm to the source | [`destroy` leaves schema `tidemark` on a source that a switchover has made](destroy-leaves-a-schema-after-a-switchover.md) |
| Harm to the source | [`destroy` left the schema of notes if an older build's grants were still there](destroy-left-the-notes-beside-older-grants.md) |
| Harm to the source | [`pg_restore --clean` on the source failed at the signing secret](clean-restore-of-the-source-failed-at-the-secret.md) |
| Harm to the source | [`promote --config test.toml` promoted production](command-acted-on-databases-that-its-file-did-not-name.md) |
| Stall | [A user's index on a real table caused a resync](a-users-index-caused-a-resync.md) |
| Stall | [A ZooKeeper leader that had given up kept a follower waiting](a-leader-that-had-given-up-kept-a-follower-waiting.md) |
| Stall | [After a switchover, Tidemark's own cast passed for the source's](a-switchover-reported-tidemarks-own-cast.md) |
| Stall | [A brief lock on a note stopped capture for a minute more](a-lock-on-a-note-was-remembered-for-a-minute.md) |
| Stall | [A busy gate answered no status, and seemed cut off from its peers](a-busy-gate-answered-no-status.md) |
| Stall | [A commit with `NOTIFY` that waited for a synchronous standby held up all tables](notify-that-waited-for-a-standby-held-up-capture.md) |
| Stall | [A copy closed a table for want of a moved row, while it only had to wait for its peer](copy-closed-a-table-while-it-waited-for-its-peer.md) |
| Stall | [A copy that got a late moved row just after its peer was rebuilt](copy-that-got-a-late-row-second-was-rebuilt.md) |
| Stall | [A definition was not carried if its name was freed at once](a-name-that-was-freed-at-once-stayed-empty.md) |
| Stall | [A frozen gate held a site's only head for a minute](frozen-gate-held-the-only-head-for-a-minute.md) |
| Stall | [A gate collided with itself on a new head, and moved to the other](a-gate-collided-with-itself-on-a-new-head.md) |
| Stall | [A half-cut capture kept its role while the sites waited for a closed table](no-role-moves-while-a-table-is-closed.md) |
| Stall | [A head stayed on a copy that lacked a table, though the spare copy had it](head-stayed-on-a-copy-that-lacked-a-table.md) |
| Stall | [A head that fell silent in a schema change was not replaced for a minute](head-lost-in-a-schema-change-is-not-replaced.md) |
| Stall | [A head that had passed a reader kept a sound table closed](a-head-that-passed-a-reader-kept-a-sound-table-closed.md) |
| Stall | [A head that was cut off from its copy did not move to a peer that was a little behind](head-does-not-leave-a-copy-that-it-cannot-reach.md) |
| Stall | [A head that was restored from a dump refused some reads](a-restored-head-loses-its-isolation-level.md) |
| Stall | [A lagging head ended the sessions of readers that it was about to refuse](a-lagging-head-ended-readers-that-it-was-refusing.md) |
| Stall | [A late comparison put back a limit that had been lifted](a-late-comparison-put-back-a-lifted-limit.md) |
| Stall | [A long report slowed every barrier](a-long-report-slowed-every-barrier.md) |
| Stall | [A member of pg_read_all_data could hold up every call of Tidemark's functions](reader-of-all-data-could-queue-for-the-schemas-lock.md) |
| Stall | [An index that `create_index` had declared was not built](a-declared-index-was-not-built.md) |
| Stall | [A moved row that had been removed could be taken for lost](a-removed-moved-row-was-taken-for-lost.md) |
| Stall | [A moved row that was only late was taken for lost, and its table closed](a-row-that-was-only-late-was-taken-for-lost.md) |
| Stall | [A new physical decoder streamed large transactions that had been delivered](a-new-decoder-streamed-what-was-delivered.md) |
| Stall | [A burst of frames kept the queues from acknowledging any for minutes](a-burst-of-frames-timed-out-for-minutes.md) |
| Stall | [A node was demoted as slow when all machines were saturated](saturated-machines-lost-their-roles.md) |
| Stall | [A note that a channel had been slow hid that its shard waited for a lost row](a-stale-note-hid-that-a-shard-waited-for-a-lost-row.md) |
| Stall | [A paused site refused readers after a restart of everything](paused-site-refuses-after-a-restart-of-everything.md) |
| Stall | [A promoted head changed rows one by one if the statement had a cast](a-promoted-head-changes-rows-one-by-one.md) |
| Stall | [A promotion waited for ever for a session of Tidemark's that did not end](promotion-waited-for-ever-for-a-session-of-tidemarks.md) |
| Stall | [A reader's advisory lock made `verify` fail](a-readers-advisory-lock-holds-up-verify.md) |
| Stall | [A rebuild from the source failed if a table was dropped just after its snapshot](rebuild-failed-on-a-table-dropped-after-its-snapshot.md) |
| Stall | [A rebuild that computed for long was taken to hang, at every try](rebuild-that-computed-for-long-was-ended-at-every-try.md) |
| Stall | [A replica that restarted together with a single node refused readers until its whole backlog was applied](replica-that-restarts-with-a-single-node-stays-closed.md) |
| Stall | [A restarted server stayed closed while its rebuild waited](a-server-stayed-closed-while-its-rebuild-waited.md) |
| Stall | [A resumed head vouched for no copy](a-resumed-head-vouched-for-no-copy.md) |
| Stall | [A role that was dropped and made again on the replica got no grants](a-role-that-was-made-again-got-no-grants.md) |
| Stall | [A rolling restart stalled for a bookie in limbo](a-rolling-restart-stalled-for-a-bookie-in-limbo.md) |
| Stall | [A schema change waited for Tidemark's own index build](a-schema-change-waited-for-our-own-index-build.md) |
| Stall | [A schema change, and every table, waited for a vacuum against wraparound](schema-change-waits-for-a-wraparound-vacuum.md) |
| Stall | [A server stayed closed while it retried what cannot be carried](a-server-stayed-closed-for-what-is-not-carried.md) |
| Stall | [A server that admitted no one stopped apply after some schema changes](a-full-server-stopped-apply-after-some-schema-changes.md) |
| Stall | [A shard was filled alone again, to spare one whose copies lacked a row](a-shard-was-spared-for-a-peer-that-lacked-the-same-row.md) |
| Stall | [A silent former primary delayed every connection](a-silent-former-primary-delayed-every-connection.md) |
| Stall | [A slow head starved publishing](a-slow-head-starved-publishing.md) |
| Stall | [A spare copy was rebuilt for a row that a slow copy had yet to hand over](a-spare-was-rebuilt-for-a-row-that-a-slow-copy-still-had.md) |
| Stall | [A starved node admitted no new link, since every caller gave up first](a-busy-gate-admitted-no-link.md) |
| Stall | [A switchover copied the tables that had a generated `tsvector`](a-switchover-copied-tables-with-a-search-column.md) |
| Stall | [A table that one shard had changed refused while another shard was stalled](changed-table-refuses-while-another-shard-is-stalled.md) |
| Stall | [A table whose column was widened refused readers for as long as its site waited](widened-table-refuses-at-a-site-that-waits.md) |
| Stall | [A wide row that both servers could store did not fit into undo](a-wide-row-did-not-fit-into-undo.md) |
| Stall | [After a commit with a time in the future, `apply.skew` in time bounded nothing](a-commit-from-the-future-suspends-a-skew-in-time.md) |
| Stall | [After new queues, a second site waited for as long as the first waited for a closed table](second-site-waits-with-the-first-after-new-queues.md) |
| Stall | [After the OIDs had wrapped, each new table resynced the tables with a `regclass` column](a-new-table-passed-for-old-after-a-lap-of-oids.md) |
| Stall | [After the queues were lost, unreported DDL stopped the replica for good](closure-below-a-channel-stopped-the-replica.md) |
| Stall | [After writes have opened, the build of an expression index locks writers out](a-promotion-blocks-writers-during-an-index-build.md) |
| Stall | [An empty copy counted as just filled, and cost an intact shard a copy](an-empty-copy-counted-as-just-filled.md) |
| Stall | [An index that was made just after a large rollback was left out](an-index-after-a-rollback-was-left-out.md) |
| Stall | [An only head opened before its shards admitted it](a-head-opened-before-its-shards-admitted-it.md) |
| Stall | [An open `ANALYZE` on the replica held back a change of roles](an-open-analyze-held-back-a-change-of-roles.md) |
| Stall | [An upgrade soon after a switchover resynced every table](an-early-upgrade-closed-every-table.md) |
| Stall | [Any role on the source could hold up capture](any-role-on-the-source-can-hold-up-capture.md) |
| Stall | [At a cut-off, `consistent_lsn()` in a select list discarded all plans for each row](a-stamped-report-discarded-its-plans-for-each-row.md) |
| Stall | [Capture stopped within a minute when the source admitted no new session](capture-stopped-when-the-source-admitted-no-session.md) |
| Stall | [DDL beside an open batch had the source decode it again](ddl-beside-a-batch-had-it-decoded-again.md) |
| Stall | [Each attempt of capture scanned a backlog for DDL again](backlog-was-scanned-again-by-each-attempt.md) |
| Stall | [Each channel skipped a change if the queues were lost while a table was being closed](channels-amid-a-lost-closure-skipped-a-change.md) |
| Stall | [Each failed build from the source led back to a peer whose schema kept changing](a-failed-build-from-the-source-led-back-to-the-peer.md) |
| Stall | [Index builds on the source could keep a resumed sync from ending](index-builds-keep-a-resumed-sync-from-ending.md) |
| Stall | [Index builds that followed each other kept capture at one large transaction](index-builds-kept-capture-at-one-transaction.md) |
| Stall | [One commit that waited for a synchronous standby held up all tables](commit-that-waited-for-a-standby-held-up-capture.md) |
| Stall | [One reader held up a schema change for twice `apply.evict-after`](reader-holds-up-the-copy-and-then-the-head.md) |
| Stall | [Resetting Tidemark's sequences on the source stopped replication](setting-a-note-on-the-source-stops-replication.md) |
| Stall | [Shards that all lacked frames were filled one by one, and then again](shards-that-all-lacked-frames-were-filled-one-by-one.md) |
| Stall | [Short reads starved a head's schema change, until their sessions were ended](short-reads-starved-a-heads-schema-change.md) |
| Stall | [The guards against a lost REVOKE and against ONLY refuse some harmless statements](guards-refuse-some-harmless-statements.md) |
| Stall | [Tidemark's own index build closed a table, in place of losing its index](an-index-build-closed-a-table-whose-row-it-rejected.md) |
| Stall | [Under an old snapshot, the collector passed over some old versions](old-versions-were-passed-over-under-an-old-snapshot.md) |
| Stall | [Waits failed while the gate renewed its session on the source](waits-failed-while-the-gate-renewed-its-session.md) |
| Stall | [Without a gate, a head's readers took all connections of a copy](readers-without-a-gate-took-a-copys-connections.md) |
| Stall | [Without two spare slots, each large transaction with DDL restarted the resyncs](without-spare-slots-batches-restart-a-resync.md) |
| Stall | [`verify` printed every index of the database for each table](verify-printed-every-index-for-each-table.md) |
| Status | [A bench without a warm-up could miss its own load](a-late-bench-measured-no-load.md) |
| Status | [A carried function or view that was altered on the replica stayed so](a-carried-function-that-was-altered-stayed-so.md) |
| Status | [A copy that was down let `resync --all` get past a pause](a-silent-copy-let-a-resync-past-a-pause.md) |
| Status | [A damaged frame in the only queue stopped its channel, and no remedy was named](damaged-frame-names-no-remedy.md) |
| Status | [A data directory from before a pause ended it](old-data-directory-ended-a-pause.md) |
| Status | [A data directory that was moved from a path beyond ASCII got BookKeeper's own error](a-moved-directory-with-an-accent-got-bookkeepers-error.md) |
| Status | [A declined promotion closed a restored copy's empty tables, and nothing could keep them](declined-promotion-closed-a-restored-copys-empty-tables.md) |
| Status | [A full stop in a function's comment left its index out](a-full-stop-in-a-comment-left-an-index-out.md) |
| Status | [A head that was active again said that a pin did not exist](a-head-that-served-again-denied-a-pin.md) |
| Status | [A new gate listed the first sync's closed tables as closed again](a-new-gate-listed-the-first-syncs-closed-tables.md) |
| Status | [A new gate reported health before it knew where the source's WAL ends](a-new-gate-reported-health-before-it-knew-the-end-of-the-wal.md) |
| Status | [A new gate whose first query failed did not name a table that refused](a-failed-probe-counted-as-a-new-gates-first-look.md) |
| Status | [A new gate's first answers omitted the closed tables of a site with a head](new-gate-omitted-a-heads-closed-tables.md) |
| Status | [A node that had been frozen or cut off blamed a sound copy](a-node-that-woke-blamed-a-sound-copy.md) |
| Status | [A parallel query could not confirm a cut-off](a-parallel-query-could-not-confirm-a-cutoff.md) |
| Status | [A parent failed with 42804 at a cut-off after its former partition was widened](a-parent-failed-after-its-former-partition-was-widened.md) |
| Status | [A pause ended without a word if the data directories were lost](pause-ends-when-the-data-directory-is-lost.md) |
| Status | [A planned promotion refused for a table that was on its way](a-planned-promotion-refused-for-a-table-on-its-way.md) |
| Status | [A promoted index called the replica's function, and not the source's](promoted-index-followed-a-renamed-function.md) |
| Status | [A promotion changed some details of the schema without saying so](promotion-changed-details-without-saying-so.md) |
| Status | [A promotion dropped lesser options without a word](promotion-dropped-lesser-options-silently.md) |
| Status | [A promotion enforced a foreign key whose triggers were disabled, and did not say so](promotion-enforced-a-disabled-foreign-key-silently.md) |
| Status | [A promotion fenced another state than the one that it had named](a-promotion-fenced-another-state-than-it-had-named.md) |
| Status | [A promotion listed a table that it had as left out](promotion-listed-a-table-that-it-had-as-left-out.md) |
| Status | [A promotion soon after a switchover reported Tidemark's own objects as left out](a-promotion-reported-tidemarks-own-objects-as-left-out.md) |
| Status | [A replaced capture left a false alarm](a-replaced-capture-left-a-false-alarm.md) |
| Status | [A replaced head told a pinned reader that its cut-off did not exist](a-replaced-head-said-that-a-pin-did-not-exist.md) |
| Status | [A replica that had moved was taken for a clone while it was being rebuilt](a-moved-replica-was-taken-for-a-clone-during-its-rebuild.md) |
| Status | [A resync dropped a user's index on the storage](resync-drops-a-users-index.md) |
| Status | [A resync dropped a user's index that called a function of the user's](a-resync-drops-some-indexes-of-users.md) |
| Status | [A site was not ready after its head had left a frozen copy](not-ready-after-the-head-had-left-a-frozen-copy.md) |
| Status | [A site was ready while every reader of a locked table timed out](site-was-ready-while-readers-timed-out-on-a-lock.md) |
| Status | [A site was ready while its readers waited for a lock on one table](ready-while-readers-waited-for-a-lock-on-one-table.md) |
| Status | [A spare head kept an old name that a reader had locked](spare-head-kept-a-name-that-a-reader-had-locked.md) |
| Status | [A table that was dropped and made again gave its readers 42501](a-table-that-was-made-again-denied-its-readers.md) |
| Status | [A table's name made capture ignore every change of `exclude`](a-tables-name-froze-the-selection.md) |
| Status | [A value that no replica can take named a remedy on the replica](a-rejected-value-named-a-remedy-on-the-replica.md) |
| Status | [After a lost source, a new partition had each unique index twice](promotion-gave-a-new-partition-each-unique-index-twice.md) |
| Status | [After a lost source, the report called a dropped table "not replicated"](promotion-called-a-dropped-table-not-replicated.md) |
| Status | [After a lost source, the report listed a dropped partitioned table as left out](promotion-listed-a-dropped-parent-as-left-out.md) |
| Status | [After a move of the database, capture tried for ever and named no remedy](database-move-named-no-remedy.md) |
| Status | [After a promotion, `wait_for_lsn` and `fan_out` failed with errors that could not be retried](waiting-fails-for-good-after-a-promotion.md) |
| Status | [An upgrade enabled a disabled event trigger whose definition had changed](an-upgrade-enabled-a-disabled-event-trigger.md) |
| Status | [Before a rebuild begins, an ordinary role gets 42501 in place of 40001](a-placeholder-denies-what-the-source-has-granted.md) |
| Status | [Declared indexes were restored under another database's table ids](declared-indexes-outlived-a-switchover.md) |
| Status | [Dropping spent views ended a reader with 40P01](dropping-spent-views-ended-a-reader-with-a-deadlock.md) |
| Status | [During a sync, an ordinary role got 42501 in place of 40001](a-sync-denies-what-the-source-has-granted.md) |
| Status | [For its first seconds, a new gate did not name a table that refused](new-gate-does-not-yet-name-a-table-that-refuses.md) |
| Status | [No status told of a lost cut-off](no-status-told-of-a-lost-cutoff.md) |
| Status | [On a head, `UPDATE` or `DELETE` with a replicated table in its `FROM` always failed](update-from-a-replicated-table-fails-on-a-head.md) |
| Status | [One user's large comments cost a planned promotion the others' functions](large-comments-cost-a-planned-promotion-its-functions.md) |
| Status | [Queues could be replaced without a reason in the log](queues-were-replaced-without-a-reason-in-the-log.md) |
| Status | [Selecting a busy table turned the physical decoder off](selecting-a-busy-table-turned-the-physical-decoder-off.md) |
| Status | [The LSN in `tidemark.sites` could go back for a second after a change of gate](replaced-gate-posts-an-older-status.md) |
| Status | [The lag fell to zero while the replica stood still](lag-fell-to-zero-while-the-replica-stood-still.md) |
| Status | [The log said that other tables go on, while the site waited for a schema](log-said-that-other-tables-go-on-while-the-site-waited.md) |
| Status | [The status blamed a healthy copy while the head was silent](status-blames-a-copy-for-a-silent-head.md) |
| Status | [The status did not name a ZooKeeper server that was outside the quorum](status-did-not-name-a-zookeeper-server-outside-the-quorum.md) |
| Status | [The status did not name a reader that held up a schema change on a head](status-does-not-name-a-reader-that-holds-up-a-head.md) |
| Status | [The status did not name a table that refused behind a stalled shard or a backlog](status-does-not-name-a-table-that-refuses.md) |
| Status | [The status did not say that capture was holding a commit back](status-did-not-name-a-held-commit.md) |
| Status | [The status did not warn of a spare copy that the head could not read](no-warning-for-a-spare-copy-that-the-head-cannot-read.md) |
| Status | [The status did not warn that the certificates would end](the-status-did-not-warn-of-a-certificates-end.md) |
| Status | [The status forgot at each try why the stream keeps failing](status-forgot-why-the-stream-fails-at-each-try.md) |
| Status | [The status forgot the holder of a lock for a moment](status-forgets-the-holder-of-a-lock-for-a-moment.md) |
| Status | [The status gave a kept copy the LSN of another site](status-gave-a-kept-copy-another-copys-lsn.md) |
| Status | [The status listed a table as closed while it answered](status-listed-a-table-that-answered-as-closed.md) |
| Status | [The status listed a table that only a shard without its rows had renamed](status-listed-a-table-that-a-shard-without-its-rows-had-renamed.md) |
| Status | [The status missed a table that had opened above the LSN at which its site waited](status-missed-a-table-that-opened-above-a-wait.md) |
| Status | [The status missed a table that refused on a head where the gate could not publish](status-missed-a-table-on-a-head-that-the-gate-had-lost.md) |
| Status | [The status was healthy while grants and views did not arrive](the-status-was-healthy-while-definitions-did-not-arrive.md) |
| Status | [The stop of the source added to a partition's list of triggers](stop-added-to-a-partitions-list-of-triggers.md) |
| Status | [The stop of the source adds to the list of triggers of a partition without an index](stop-adds-a-trigger-to-a-partition-without-an-index.md) |
| Status | [While no gate answered, the status could miss a table that refused](status-without-a-gate-misses-a-table-that-refuses.md) |
| Status | [`/readyz` and the status reported health while no read was answered](ready-while-no-read-is-answered.md) |
| Status | [`/readyz` gave 200 while no new reader could connect](ready-while-no-new-reader-could-connect.md) |
| Status | [`certs` kept a moved node's old address](certs-kept-a-moved-nodes-old-address.md) |
| Status | [`check` accepted a head or a copy that was left from before `destroy`](check-accepted-a-head-from-before-destroy.md) |
| Status | [`check` accepted one database as two copies, and was silent about queues that are stored once](check-missed-redundancy-that-was-none.md) |
| Status | [`check` named a decoder that had too few walsenders](check-named-a-decoder-that-had-no-walsenders.md) |
| Status | [`check` passed a source that capture had refused](check-passed-a-source-that-capture-refused.md) |
| Status | [`check` passed a table that the upgrade refuses](check-passed-a-table-that-the-upgrade-refuses.md) |
| Status | [`check` said nothing of a lock table that a few readers of a parent would fill](check-did-not-warn-of-a-parents-locks.md) |
| Status | [`pin()` in an old snapshot succeeded, and kept nothing](a-pin-in-an-old-snapshot-kept-nothing.md) |
| Status | [`plan` said nothing of an exclusion that matched no table](plan-was-silent-about-an-exclusion-that-missed.md) |
| Status | [`promote --replica` on a spare head said that the initial sync was not complete](a-spare-head-was-said-to-lack-its-initial-sync.md) |
| Status | [`resync --all` got past a pause while Tidemark was stopped](resync-of-all-got-past-a-pause.md) |
| Status | [`resync --all` said "Done" for a request that had been dropped](resync-said-done-for-a-dropped-request.md) |
| Status | [`resync --all` waited behind a pause that the source had lost](resync-of-all-waited-behind-a-pause-that-the-source-had-lost.md) |
| Status | [`resync TABLE` said "Done" on a restored source, and had resynced nothing](resync-said-done-on-a-restored-source.md) |
| Status | [`resync` said "Done" while a site lacked the new rows](resync-said-done-while-a-site-lacked-the-new-rows.md) |
| Status | [`resync` said "Done." while a second site refused the table](resync-was-done-though-a-site-lacked-the-table.md) |
| Status | [`resync` waited for ever for a table that needed an operator](resync-waited-for-a-table-that-needed-an-operator.md) |
| Status | [`tidemark.as_of` refused the LSN that `consistent_lsn()` gave, after a switchover with an offset](as-of-refused-an-lsn-with-its-offset.md) |
| Status | [`verify` called a sound index damaged, or failed on it](verify-blamed-a-sound-index.md) |
| Status | [`verify` doubted a head that had been made anew](verify-doubted-a-head-that-was-made-anew.md) |
| Status | [`verify` exited with 1 beside two similar indexes, or one with a function](verify-could-not-read-an-index-beside-a-similar-one.md) |
| Status | [`verify` exits with 1 on a site with two heads and row security](verify-tells-two-heads-apart-by-their-filters-names.md) |
| Status | [`verify` failed on an indexed `citext` column if an ordinary role owned the replica's database](verify-failed-beside-an-extension-in-public.md) |
| Status | [`verify` fixed no snapshot on the shards behind a head](verify-fixed-no-snapshot-on-the-shards.md) |

## Refuted

| Kind | Bug |
|---|---|
| Stop | [A head did not recover from a crash: "unexpected data beyond EOF"](head-did-not-recover-from-a-crash-on-18-1.md) |
