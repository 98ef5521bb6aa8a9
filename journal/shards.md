# Shards, copies and heads

## The problem
One replica server is a limit and a single point of failure. With several, three things that one server gave for free are gone:
a single row that reveals everything at once, a snapshot in which that row and the data agree, and one place to ask.

## The choice
**Every copy is a whole replica of its channels.** It has its own workers, cursors and consistent LSN, and knows of no other. A lone
server is the case of one shard, one copy and no head, in the same code. A second site is only more copies.

**A head holds no rows.** It has one row with the site's LSN, the lowest of the copies that it reads, and views over `postgres_fdw`
that send that LSN along. The shard tests it against what it has applied and what it has collected, and refuses if it is outside.
So *any* copy is safe to read from, and choosing one is a matter of speed, not of correctness.

**Channel c is on shard c mod S,** and a table's slices go round the shards. Then the hash modulo S names the shard, and the head
can be a table partitioned by PostgreSQL's own hash. One foreign table for each *slice* was the first idea; slices on one shard
share a table there, so each row would have come back several times.

**A copy is built from a peer's snapshot, cursors included.** It then reads the queues from where the peer stood. All but the first
copy of a shard are made this way at the first start too, so the path is in everyday use. With no peer left, it is
[built from the source](rebuilding-from-the-source.md).

## One head at a time
| Option | What goes wrong |
|---|---|
| All heads active | Their commits are not simultaneous, so a client that moves sees the LSN go back |
| A fence on the copies | A head that is cut off *with* a copy keeps answering from it |
| A fence on a majority of copies | A look-up touches one copy, and two copies have no majority to spare |
| A lease on the head | Trusts the head's clock to run, which a frozen virtual machine's may not |
| **Fence and lease** | Chosen: both must fail at once |

A new turn raises the fence. If every copy takes it, nothing is waited for; otherwise the old lease is, up to 3.3 s. The lease is counted
from a time that the head has already reported, because a renewal can lie in a paused head's socket and run when it wakes.

The lease first ran on the time of day, and we wrote off "cut off with its copies *and* its clock set back" as too unlikely. A test on
separate machines did just that, and got 799 reads that went back. It now runs on `/proc/uptime`; only a head that is not on Linux
still trusts its clock. The cost: with two heads, reads stop 3 s after the gate does. [Failover](failover.md) says how a
deposed gate is kept from renewing it.

## Giving up
A copy that stands still for `give-up`, while another of its shard goes on, stops holding the queues. That is not stored; a new gate
simply waits again. Nor does it trigger anything: a copy is rebuilt only when it is stuck and the chain shows that its frames are
gone, which also covers an old disk. The last copy of a site's shard is dearer to rebuild, so it is given up only when it has also
filled the queues to their cap while another site is ahead.

## What went wrong
- Asking the shards for estimates opens their snapshots while the head is still *planning*. Under `READ COMMITTED` it then runs with a
  newer LSN, and 20 of 20 reads from `psql` were refused with no fault at all; prepared statements hid it. Heads now default to
  `REPEATABLE READ`.
- Readers moved to another copy whenever theirs trailed by 200 ms, which on a busy machine was several times a second.
- Nothing probed the way from a head to a copy, so if only that was cut, reads failed until it healed. See [failover](failover.md).
- "Any copy is safe" held for rows, but not for names. Under schema changes, one copy returned with an old disk and then the other was
  emptied and built from it. Both lacked views that the head asked for, and 362 reads got 42P01 in 15 s. It looked as if the new copy were
  ahead of the head, but the log showed it replaying changes from half a minute before. The gate now has the head refuse while a copy
  that it reads is below the last published schema change. That also refuses look-ups on healthy shards, so a copy that lacks only rows does not cause it.

## Not measured
The options above were reasoned about, not built. A look-up through a head took 2.5 ms on a busy machine, against 0.3 on one server;
part of that is a second round trip, for the planner's estimate.

## A copy that lacks a view
Having the gate close the head left three gaps, in which a read got 42P01 for a `shard_` view: the gate has not reached the copy, no gate runs, or the copy was built
with a *later* schema. `LostCopyOrHeadTest` showed the first and the last. The gate cannot close them, since it learns of a copy after the readers do.

| Option | Why not |
|---|---|
| The head first asks each shard for its LSN | The condition would be on the parent of the foreign tables, so a look-up by key would touch every shard |
| Catch the error on the head | Only a function can, and no condition is pushed through one |
| Close the head whenever the gate loses a copy | It needs a gate, and refuses readers whom the copy could answer |
| **The head's connections name a marker of the schema, which the copy must have** | Chosen |

A copy loses views only by a restart or a rebuild, and both end the head's connections. So one check for each connection is enough, and reads cost nothing more.
The gate creates the marker before it reports the copy's LSN, and has the head demand it before it publishes (`SchemaMarker`). The price is that readers connect
again after a change of tables or columns, and that the error is 08001 until the gate knows, as for a copy that is down.

## A head that lacks a name
A head with a full disk cannot create a new table. If it is the only head, nothing is published meanwhile, so its 42P01 is the right answer at its LSN.
With a spare, the site goes on there, and the full head refuses all that it can parse, `consistent_lsn()` too. Only the new name gets 42P01, as on a head that is cut off.
No SQL runs before PostgreSQL looks a name up. Holding the site for that head would defeat the spare. Refusing its logins (`CONNECTION LIMIT 0`) needs a write to the
full disk, and libpq does not try the next host after that error. So this stays, and `cluster.md` says how to tell it from a real mistake.

## The status and an old disk
A new gate reported whatever LSN the server had, and so did `tidemark status` without a gate. Storing the highest one in ZooKeeper would trail the readers, or slow
publishing. The status now follows the readers' rule: it gives an LSN only from a server that has proved that it has all that was published, and `null` until then.
