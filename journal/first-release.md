# What changed on the way to the first release

This was the changelog of `c980b8b9`. It compares that commit with `59a5d1f1`, and records what the fixes between them cost.

## What the fixes cost
[journal/bugs](bugs/README.md) has every fix with its own cost. These are the ones that users will notice.

**Speed and disk.** `run` at 10,000 transactions a second, three runs each of
`./tidemark bench --source postgres --cluster run --rate 10000 --size 0.2 --phases lag,drain --warm-up 8 --seconds 12 --backlog 300000 --peers none`:

| | `59a5d1f1` | `4d9ab4f3` |
|---|---|---|
| Lag p50, ms | 20 to 22 | 26 to 30 |
| Lag p99, ms | 33 to 34 | 41 to 47 |
| Cores of `run` | 1.3 to 1.5 | 1.4 to 1.6 |
| Cores of the source | 4.2 to 4.3 | 4.6 to 4.7 |
| From a start to the first visible commit, s | 4.1 to 5.2 | 6.2 to 7.4 |
| Draining 1.44 million rows, with that start, s | 7.3 to 9.2 | 9.7 to 11.2 |

- **`--decoding physical` is no longer faster than the default.** The walsender supplies every row, and the physical decoder is only compared with it.
- Each commit waits for a look at the source's catalogs, which takes longer with more tables. A backlog of over 16 MB with DDL in it is decoded twice.
- Transactions above 512 kB on one channel are staged, where it was 8 MB. Rows above 1 MB are applied one at a time on each copy, each in a batch of its own, and a batch takes
  only its share of the replica's lock table: 10 to 20 tables by default. Not measured.
- Without a superuser on a single replica, a view's filter costs about 0.7 µs a row, so a bare scan takes six times as long.
- `verify` also looks up every value of each B-tree and hash index, and scans GIN, GiST and SP-GiST indexes. Without TLS, each new connection between nodes takes some 40 ms more.
- `run` now uses TLS between its own parts, with certificates that it makes itself. A command takes about 1.3 s more of processor time.
- Through a head, joins, aggregates and `LIMIT` are always computed on the head, also for a table on one shard, and the shards are read one after another. Use `fan_out`. Not measured.
- On a head, `AT TIME ZONE` and a few other functions are `STABLE`, so no index of your own there can use them.
  Its casts and its collation `"default"` are replaced in `pg_catalog`, so a cast of a column is computed on the head, also under `fan_out`. Not measured.
  A restore of its dump replaces them too. `set_masklen` and `abbrev` of an `inet` are computed on the head.
  Once promoted, it runs a change with a cast row by row, and has virtual columns only if all shards are of 18 or later.
- On a head of PostgreSQL 17 or later, a condition with a JSON path is tested on the head, without the shards' indexes. Not measured.
- Every transaction with DDL ends with a barrier, also a `GRANT`. Not measured.
- Shards keep moved rows and the fragments of large values for `apply.retention` longer. Not measured.
- A resync, `resync --all` and a rebuild keep the old rows until the new ones are whole, and so need twice the disk meanwhile.
- After a restart, the source decodes a transaction of over 16 MB twice. With `[existing]`, it keeps WAL until every site has applied it;
  otherwise up to 384 MB more behind a copy that is stalled or paused.
- **Tidemark now writes to the source:** it commits a `setval` before it passes commits on, at most 300 times a second, and now and then nothing. Each such commit takes a
  transaction id and a flush. It has up to two more sessions there,
  and a second schema, which every role may read. The gate logs in to the replica or the active head every 2 s, to see that readers can.
- Copies keep the changes of every closed table, for a promotion; up to 4 GB together for tables that need an operator.
- A session on a copy is replaced after about 20 tables have changed, which takes one more connection for a moment.

**Availability**
- With one copy of the queues, as under `run`, a replica that restarts together with Tidemark refuses readers until the source can vouch for it.
  A restart of either alone costs nothing. `resume`, and a change of `on-closed-table` from `wait` to `continue`, need the source too.
- A commit that waits for a synchronous standby holds the replica back for a second, or to the end if it has DDL. So does a lock on one of the source's catalogs.
- Tidemark's commits on the source wait for no synchronous standby, so a failover can undo a `destroy` that has just ended. A planned promotion does wait; once it has stopped the source, for 30 s, and then it gives the source back. That includes a standby that is lost at the stop itself.
- Turning Tidemark's event triggers off or on closes the parents of partitions and children, and resyncs the tables that were changed around then.
- A table is resynced if a transaction that alters it is open while `include` or `exclude` changes.
- After a write to a bookie has timed out, its writes are paced for a while. If ZooKeeper has lost all its data, a bookie that starts waits for new queues, and then drops the old ones.
- Replicated queues that lose frames are replaced unasked. If their WAL is gone too, all tables are copied again, and readers get 40001 meanwhile.
  So they are if the queues and ZooKeeper are lost while only some shards have closed a table for unreported DDL.
- After new queues, a copy is rebuilt only once the source is accepted and its peer has caught up with it. One that holds what a restored source has lost waits for an operator. So does one that was away or behind when both the data directory and the first copy were lost, unless the source has a record of that time: each start of capture writes a comment on one of Tidemark's objects there.
  So do the other shards of its site, and a copy that would be built from it. After a restart of the source, a shard that has taken no frame since may wait for another that does not answer.
  A first copy from a backup waits if the data directory is lost too and the source has restarted since that backup. A restart of the source as `resync --all` begins can leave the other copies waiting for a second one.
  If the only node and the first copy return empty, the start waits for another copy that does not answer.
- A shard is not filled from the source alone twice in a row, unless all others are intact: the second time, all shards are. So they are if a rebuild of all was cut short.
  A copy whose peer has proved of no use tries the source for a minute before it returns to the peer.
  A rebuild that makes no progress is ended at the cap;
  one that seems to compute gets twice as long at each try.
- `/readyz` and `following` rest on a reader's query of the last 2 s, and a table that refuses behind a stall counts as closed.
  A new gate gives no LSN for a site with a head until it has learned from the copies which tables are closed.
  A reader who waits for a lock on one table makes the site unready. So does a user's `ACCESS EXCLUSIVE` lock on one, as of `VACUUM FULL`.
- A session that Tidemark may not end closes the tables that it has locked, after three times `apply.evict-after`. A vacuum against wraparound is ended.
- A sync or `verify` that has read nothing for 10 s gives its snapshot up to a statement that waits for it, and resumes.
- A user's relation or type on the replica that has the name of a source table is renamed `displaced_OID_name`. If Tidemark may not rename it, the site waits.
- A new head that replaces a lost only head and a lost copy at once, or a server whose apply nodes have all left the file, waits for a statement that the status gives.
  A silent gate is replaced only by one whose file has all its gates. The gate sets the `CONNECTION LIMIT` of a head's database.
- A head that was made for a routing plan with other shards for its tables is neither opened nor promoted, and needs a new database.
- A restored or cloned database is closed until a gate vouches for it, and for good if `pg_restore --clean` has left tables behind. With two heads, open transactions are refused too once the lease has run out.
- A waiting site is not rebuilt while a table is closed, if it still has its last whole state. After `resync --all` it keeps that state, and so twice the disk, until no table is closed.
- A waiting site that restarts together with its gate stays closed until the wait ends, if the replica itself closed the table.
- A head goes on past a reader that cannot be ended by closing the tables that change; `GRANT` and `REVOKE` on those raise 40001 meanwhile,
  by an event trigger that every head now has. So has a single server, for the old name of a table until its rename or drop is published.
- Renaming a collation also resyncs a table that names it only in a generated column's expression.
- Unless its definitions are proven, a promotion to 18 or later scans a child that lacks its parent's key before that family opens.
- A promotion leaves a superuser's materialized view unfilled if a child, a partition or a table behind a function has an ordinary role's code. A check or an index with such a function is made as that role.
- A table that is created while `include` or `exclude` changes is resynced.
- While the queues are full, or have not answered for 10 s, the walsender is ended once an index build has waited 3 s for it, and its transaction is decoded again.
- While a closed table cannot have an extension's type, such as `citext`, the column is `bytea`. A query that needs it to be a string gets 42883 and not 40001.
- A rebuild ends readers that hold it up for a second. DDL on the source waits for an open `REFRESH` of `signing_secret`.
- `promote --replica` refuses a head whose copies a running Tidemark feeds without it, and takes 3 s longer if a lost gate has left sessions on the copies only.
- New queues and `resync --all` wait while the slot is being read, if it was made for a replica at an address that the file lacks.
  A start with an empty data directory and an empty first copy waits if another copy belongs, or may belong, to an idle slot that was made for another address.
- A copy that is moved to another shard needs an empty database.
- A planned promotion revokes `CONNECT` on the source, and stops writes for 1 to 5 s longer. Any write in that time, such as a job scheduler's, makes it refuse.
  It leaves triggers on the old source that refuse DDL and a superuser's writes, until `destroy`.
- Beside a promoted site, even a drill's, `promote` does not undo the stop of an attempt that was killed. It prints the statements.
- A promotion renames a function of the replica's own that differs from the source's of the same signature.
- After `promote --source-lost` with DDL that was not read, grants and owners wait for a second `promote --accept-old-grants`.
  Without a superuser, so do ordinary roles' functions and views. If that DDL renamed a column, each definition that names it locks its table exclusively while it is made.

**Now refused, or closed**
- A virtual column cannot be read through a parent if a partition or child has another expression for it. `verify` reports an `xml` value that has lost its declaration.
- Sources before 15.13, 16.9 and 17.5, and a `synchronous_standby_names` that matches Tidemark, as `'*'` does.
- Generated columns that the replica has to compute and [cannot prove](../docs/reference/data.md): users' functions, floats or `bytea` as text, and
  `to_tsvector('english', ...)` between most major releases.
- Columns of `regrole`, `aclitem` and `regdatabase`, or of an extension's type that the replica lacks. A multirange of text under another locale.
- An index is left out on the replica if an ordinary role there controls a function that it calls. A table is closed if such a role owns the schema of
  one of its types there, as the owner of the database does `public`; or if the table rests on a temporary object.
- A promotion while an ordinary role of the replica has the name of one of the source's objects. A planned one also with an enabled subscription on
  the source, a sequence that Tidemark cannot read, or a partition whose bounds would not hold on the replica.
- Commands exit with 2 if file, data directory, replica and source do not belong together. `pause` exits with 1 unless every site has stopped.
  `wait --whole --replica` needs `pg_monitor`.
- `FROM ONLY` a table with children (0A000). A replica with `track_counts = off`. Without TLS, connections from other users than the node's own and root.
- On the source, `DROP INDEX CONCURRENTLY` of a replica identity's index, after 10 s without capture.
- `promote --replica` on a head that another copy shows to have been replaced, or whose site's other copy has been promoted with all its commits.
- With several sites, readers on all heads of one, from when a gate finds any of its servers promoted until each such server answers as emptied or leaves the file. The gate keeps connecting to those.
- A planned promotion while `resync --all` has been requested and is not done.
- A planned promotion of a second site from a source that is stopped for the first. With `--source-lost`, if the first has every commit; the other sites are asked twice, for up to 5 s each time.
- `pg_dump -t` or `-n` of a replicated table, and `pg_dump` of a head, which had no rows. A role `tidemark_views` that lacks the setting `tidemark.owns_views = on`; give it to one that an earlier build made.
- On the replica, a role that is no superuser and has the rights of `pg_write_all_data`, as a hosted service's administrator may. Give Tidemark a role of its own.
- Reading a head with `array_nulls = off`, or `money` under another `lc_monetary`.
- Without a superuser, `destroy` does not give back a replica identity `USING INDEX`; it prints the statement.

## Added
- [`--decoding physical`](../docs/operating/decoding.md#physical-decoding), a second opinion: capture also decodes the source's physical WAL itself, and
  compares every commit with `pgoutput`'s. `status`, the metrics and a new alert report on it.
- A table that cannot be replicated is closed (SQLSTATE 40001) while the others go on. `status`, `/readyz`, the metrics and `wait` name it,
  and a site can be set to [wait instead](../docs/operating/closed-tables.md#a-site-that-waits).
- `include` and `exclude` can be changed while Tidemark runs.
- `tidemark resync --all` copies every table again in place, also after a lost replication slot.
- Sources without a true superuser, as [hosted services](../docs/operating/source.md#hosted-services) have them.
- PostgreSQL 19.
- Users' collations are replicated. A type that the replica cannot have is kept as text.
- `tidemark bench --source-network namespace` puts the source in a network namespace of its own.
- `tidemark fuzz` compares source and replica under random DDL.

## Changed
- The release archive no longer reads a `generator://` source. A clone of the repository still does.
- [Shorter failovers](fault-costs.md#the-failover-goals) for capture, a bookie that returns or has a slow disk, and ZooKeeper. On a source of 16 or newer, run
  `tidemark grants` again: capture now calls `pg_log_standby_snapshot()`.
- [Schema changes](../docs/operating/schema-changes.md) are judged by the state of the catalogs, and checked again at intervals without the event trigger.
  Any `ALTER TABLE` that rewrites a table, `int` to `bigint` too, now copies that table again.
- After a promotion, heads reach the shards through restricted logins. That needs `CREATEROLE` and a line in `pg_hba.conf` ([promotion.md](../docs/operating/promotion.md)).
- On promoted shards no table inherits any more. The head puts a parent's rows together, with a scan for each descendant and shard.
  It does not change a child's rows through the parent if that would fire other triggers than on the source, and such a parent's rows are changed one by one.
  It refuses `ONLY`. Looking for that costs each plan about 0.04 ms a table, or 0.4 to 0.7 ms if a view, rule, policy or function uses `ONLY` on it.
- On promoted shards, an ordinary role's table with a deferred constraint on a user's type refuses inserts, also if it is on one shard.
- A table whose key has a composite type is treated as having no key, and gets `REPLICA IDENTITY FULL`.
- A burst of DDL is followed in groups, several times as fast as before.
- `verify` also compares the list of tables, their columns, partitioned tables and heads.
- Messages name their subject and say WAL, resync and initial sync. These names have changed:

  | Where | Old | New |
  |---|---|---|
  | Status JSON | `mark`, `reach`, `trouble`; the cause `copy` | `watermark_lsn`, `resolved_lsn`, `problem`; `sync` |
  | SQL views | `mark_lsn`, `reach_lsn`, `trouble` | `watermark_lsn`, `resolved_lsn`, `problem` |
  | Metrics | `tidemark_channel_troubled`, `tidemark_node_troubled`, `tidemark_copied_ratio` | `tidemark_channel_has_problem`, `tidemark_node_has_problem`, `tidemark_sync_progress_ratio` |
  | Alerts | `TidemarkChannelTroubled`, `TidemarkRetainsMuchLog` | `TidemarkChannelProblem`, `TidemarkRetainsMuchWal` |
  | `verify` | `--patience` | `--stall-timeout` |

## Fixed
- Over 150 bugs that lost data, gave wrong answers or rights, or stopped replication: see [their index](bugs/README.md#fixed).
- `tidemark run` could find one of its ports taken by an outgoing connection, where the system's ephemeral range had been changed.
- Wrong answers after some DDL, and deadlocks on the source between transactions that create tables.
- Promotion ran functions of the source's users as Tidemark's role.
- One very large logical message from any user of the source stopped capture.
- Values of `regclass`, `aclitem` and the like kept an old name after a rename, and a stored generated value could differ from the source's.
- A promotion or a schema change could drop a column of a user's own table on the replica, by `CASCADE`.
- A node that froze during a resync held up `ALTER TABLE` on the source.
- A rebuild from the source could wait for itself while the queues were at their cap.
- A gate node that had been replaced went on giving its old status.
- Two heads could answer at once, after a spare gate had restarted without ZooKeeper, or a copy had returned with an old disk during a change of head.
- If the queues were lost at the very end of a resync, the table could miss changes, or apply could stop for good.
- In-step mode with a skew in time could stand still after a shard had been rebuilt from the source.
- A server or head that restarted behind a backlog refused reads until it had applied all of it. It now answers once it has what was published,
  [in most cases](controller.md) also without a gate.
- Building a copy from its peer never ended, and held up the site, if schema changes came more often than one build took.
- Bookies could remove queued frames that were still needed, when a paused ZooKeeper leader woke up.
- In-step mode did not bound a copy that no head was reading.
