# Shards, copies and heads

## The problem
One replica server limits throughput and is a single point of failure. With several, we lose three things that one server gave for free:
a single row whose update reveals everything at once, a snapshot in which that row and the data agree, and one address for readers.

## The choice
**Every copy is a complete replica of its channels.** It has its own workers, read positions in the queues and consistent LSN, and knows of no other copy. A single
server is the case of one shard, one copy and no head, in the same code. A second site is just more copies.

**A head holds no user data.** It has one row with the site's LSN, which is the lowest among the copies that it reads, and views over `postgres_fdw`
that send that LSN with each query. The shard refuses the query if it has not applied up to that LSN, or has already removed row versions that the LSN needs.
So *any* copy is safe to read from, and choosing one is a matter of speed, not of correctness.

**With S shards, channel c is on shard c mod S,** and a table's slices (the groups of rows into which the key's hash splits it) are assigned to the shards in turn. The key's hash modulo S then gives the shard, so the table on the head
can use PostgreSQL's own hash partitioning. Our first idea was one foreign table for each *slice*. But slices on one shard
share a table there, so each row would have been returned several times.

**A copy is built from a snapshot of another copy of its shard, read positions included.** It then reads the queues from where that peer was. All but the first
copy of a shard are built this way at the first start too, so this code is exercised routinely. If no peer is left, the copy is
[built from the source](rebuilding-from-the-source.md).

## One head at a time
| Option | What goes wrong |
|---|---|
| All heads active | Their commits are not simultaneous, so a client that moves sees the LSN go back |
| A fencing token on the copies | A head that is cut off *together with* a copy keeps answering from it |
| A fencing token on a majority of copies | A look-up touches only one copy, and a majority of two copies allows no failure |
| A lease on the head | Trusts the head's clock to run, which a frozen virtual machine's may not |
| **Fencing token and lease** | Chosen: a wrong answer needs both to fail at once |

When a head is given a new lease, the fencing token on the copies is raised. If every copy accepts it, there is no wait; otherwise the old lease has to expire first, which takes up to 3.3 s. A lease is counted
from a clock reading that the head has already reported, because a renewal can sit in a paused head's socket and be executed when the head wakes.

The lease first used the wall clock, and we dismissed "cut off with its copies *and* its clock set back" as too unlikely. A test on
separate machines did just that, and got 799 reads whose LSN went backward. The lease now uses `/proc/uptime`; a head that is not on Linux
takes no such lease. The cost of the lease is that, with two heads, reads stop 3 s after the gate does. [Failover](failover.md) says how a
gate that has been replaced is kept from renewing it.

## Giving up
If a copy makes no progress for the time set by `give-up`, while another copy of its shard does, the queues stop retaining frames for it. That decision is not stored; a new gate
simply waits again. Nor does it trigger a rebuild: a copy is rebuilt only when it is stuck and the ledger chain shows that the frames which it needs are
gone, which also covers an old disk. The last copy of a site's shard is more expensive to rebuild, so it is dropped from retention only when it has also
let the queues fill to their cap while another site is ahead.

## What went wrong
- Asking the shards for cost estimates opens their snapshots while the head is still *planning*. Under `READ COMMITTED` the query then runs with a
  newer LSN than those snapshots have, and 20 of 20 reads from `psql` were refused with no fault at all; prepared statements hid the problem. Heads now default to
  `REPEATABLE READ`.
- Readers moved to another copy whenever theirs trailed by 200 ms, which on a busy machine was several times a second.
- Nothing probed the network path from a head to a copy, so if only that was cut, reads failed until it was restored. See [failover](failover.md).
- "Any copy is safe" held for rows, but not for the names of views. During schema changes, one copy returned with an old disk, and then the other was
  emptied and rebuilt from it. Both lacked views that the head asked for, and 362 reads got 42P01 (undefined table) in 15 s. It looked as if the new copy were
  ahead of the head, but its log showed it replaying changes from half a minute before. The gate now makes the head refuse reads while a copy
  that it uses is below the last published schema change. That also refuses look-ups on healthy shards, so it is not done for a copy that lacks only rows.

## Not measured
The options above were reasoned about, not built. A look-up through a head took 2.5 ms on a busy machine, against 0.3 on one server;
part of that is a second round trip, for the planner's estimate.

## A copy that lacks a view
Having the gate close the head left three cases in which a read got 42P01 for a `shard_` view: the gate has not yet connected to the copy, no gate is running, or the copy was built
with a *later* schema. `LostCopyOrHeadTest` showed the first and the last. The gate cannot prevent them, since readers reach a copy before the gate learns of it.

| Option | Why not |
|---|---|
| The head first asks each shard for its LSN | The condition would be on the parent of the foreign tables, so a look-up by key would touch every shard |
| Catch the error on the head | Only a function can, and no condition is pushed through one |
| Close the head whenever the gate loses a copy | It needs a gate, and refuses readers whom the copy could answer |
| **The head's connections name a marker object for the current schema, and fail unless the copy has it** | Chosen |

A copy loses views only through a restart or a rebuild, and both end the head's connections. So one check for each connection is enough, and reads cost nothing more.
The gate creates the marker before it reports the copy's LSN, and makes the head require the marker before the head publishes (`SchemaMarker`). There are two costs: readers have to connect
again after a change of tables or columns, and until the gate notices, the error is 08001 (unable to connect), as for a copy that is down.

## A head whose schema is ahead of its LSN
The black-box fault test read another table's rows under a name. The head had taken four swaps of two names in one step, before their LSN was published.
Then both copies of a shard returned with old disks, and the head published LSNs inside that step. It had remade only the views that differed between
the step's two ends, so a view whose net change was none had no reason to refuse. Normally the shards' views refuse such a read, because they have seen every change, but these
shards had not yet reached the later swaps. That is also why old snapshots and a slow shard did not reproduce it.

| Option | Verdict |
|---|---|
| Publish nothing below the LSN of the head's schema | A site that waits for a table which its head cannot create stays below that LSN, and a new head there could never open |
| Take the head back to the earlier catalog | A dropped table's privileges are gone, and a deposed gate could take the head back under its successor |
| Follow every catalog, or record each table's last change | The gate knows only the catalogs that the copies happened to publish, and a rebuilt copy has no history |
| Remake the views that differ, with a later LSN | Needs a lock on each, with no bound on their number |
| **Publish with each LSN the relations that differ between its catalog and the head's** | Chosen. It is one more column in the row that holds the LSN, so each snapshot has its own list |

The list is empty unless the head is ahead. It compares the two catalogs as a whole, so it covers names, schemas, columns, partitions and types alike.
Without it, six of the seven queries in `HeadAheadOfItsLsnTest` were answered from the wrong schema; the shard refused the swapped columns by itself.

Single servers do not have the problem. A copy records the relations that each schema change touches, also in a group or while its views are deferred, and
each view refuses LSNs below its relation's last change. No test had checked that LSN: `DdlBacklogTest` now fails if it is too early or too late.

## A head that lacks a name
A spare head follows a rename before it is published, and used to deny the old name meanwhile. It now keeps a view under that name which raises 40001
(`PlaceholderViews`). An emptied single server gets the same views first of all. It used to get its real tables and then their views, and only if its
database was entirely empty: in the fault test that work was interrupted, was not taken up again, and readers got 42P01 until the rebuild had nearly ended.

A head with a full disk cannot create a new table. If it is the only head, nothing is published meanwhile, so its 42P01 is the right answer at its LSN.
If there is a spare head, the site continues there, and the full head refuses every query that it can parse, including `consistent_lsn()`. Only the new table's name gets 42P01, as on a head that is cut off,
because PostgreSQL looks up a name before any of Tidemark's SQL can run. Holding the site back for that head would defeat the purpose of the spare. Refusing its logins (`CONNECTION LIMIT 0`) needs a write to the
full disk, and libpq does not try the next host after that error. So this behaviour stays, and `cluster.md` says how to tell it from a real mistake in a query.

## The status and an old disk
A new gate reported whatever LSN the server had, even from an old disk, and so did `tidemark status` without a gate. If we stored the highest LSN in ZooKeeper, it would either lag behind what readers see or slow
publishing down. The status now follows the same rule as reads: it gives an LSN only from a server that has proved that it has all that was published, and `null` until then.

## The exact rules for readers

The manual has the main cases. These are the finer ones.

- A new table or column is published only once every head that the gate can reach has it, so a spare head raises 40001 for it too.
  A head that has just stopped answering delays such a change, and so the consistent LSN, for up to 3 s.
- Likewise, a dropped table keeps its name on every head until the drop is published. The active head drops it just before it
  publishes, and a spare afterwards. On a spare, the old name of a renamed table raises 40001 until the rename is published.
- A head's schema can be ahead of its consistent LSN, for example after a shard has returned with an old disk. The tables that
  differ between the two then raise 40001 until the LSN has caught up, and all others are answered.
- A copy can lack the published tables: when it returns with an old disk, or when it has just been built with an earlier or a
  later schema. It then refuses the head's connections (08001), even while no gate runs. Once the gate knows, the head moves to
  another copy, or refuses all new reads with 40001 until that copy has the published schema. To make this work, each reader's
  session reconnects to the shards after a table is created or dropped, or its columns change.
- A database that holds another shard, or belongs to another replicator, refuses the head's connections in the same way.
- A look-up by the whole key touches one shard. `tidemark.consistent_lsn()` also touches shard 0. Joins are computed on
  the head, also of tables on one shard. So are aggregates, unless you fan them out. A `LIMIT` is applied
  on the head, which fetches 5,000 rows at a time, from one shard after another: a read turns `enable_async_append` off for its transaction.
- A cursor that first reaches a shard inside a savepoint fails with 34000 after `ROLLBACK TO`.
- `age`, `AT TIME ZONE` and [a few others](bugs/shards-computed-a-condition-in-their-own-time-zone.md) are `STABLE` on a head, so that they follow the reader's settings.
  [A cast of a column](bugs/a-head-lost-the-implicit-casts-of-a-condition.md) is computed on the head too, and from PostgreSQL 17 on [a JSON path](bugs/shards-computed-a-json-path-in-their-own-time-zone.md).
- A shard that is behind, or has already removed row versions that a snapshot needs, raises 40001, even if no row matches.
- When a copy is lost, the reads that are under way on it fail. If it is only frozen, some hang for 30 s, or without end on a head with PostgreSQL 15 or 16, [so give the client a timeout](failover-times.md#copies).
  Such a session cannot be terminated. If it holds up a schema change, the site waits; with `on-closed-table = "continue"`, the head closes the tables that have changed until it has ended, and the others go on.
  If they are more than a thirtieth of the head's `max_locks_per_transaction` times `max_connections`, the site waits.
- While a placeholder has a table's name on a head, as then or for a moment in a schema change, `GRANT`, `REVOKE` and DDL that uses it raise 40001. So they do on a view that is newer than
  their transaction's snapshot. The head has event triggers for that, and so has a single server if Tidemark's role is a superuser.
- Each session on a head keeps a connection to a copy of every shard that it has read. So the gate sets the head database's `CONNECTION LIMIT` to the
  smallest copy's `max_connections`, less its reserved ones, `apply.connections` and 20. A lower limit of your own stays. A superuser's session beyond the limit can log in, but gets 53300 when it reads.
- The gate keeps one connection to the active head for each copy, to see whether the head reaches it, and one that reads every shard as a reader does.
