# Copying one table again while the others go on

The snapshot from a temporary slot, and the copying of one table after another, have since been [replaced](resync-snapshots.md). So has [the pace](resync-speed.md), if sites wait.

## The problem
`ALTER COLUMN ... USING`, a volatile default, `CREATE TABLE AS` and a renamed enum label change rows without logical decoding sending any of them to Tidemark. The table has to be resynced
on every copy of every site, without stopping the consistent LSN, in bounded memory, and even if any process dies meanwhile. That must work
for a table without a key, and for updates that leave out a TOAST value.

## Options
These were reasoned through against those cases; only the last was built.

| Option | Why not |
|---|---|
| Load the table at the barrier, while all channels wait | Simple, but every table then lags by as long as the load takes |
| Read key ranges between two watermarks in the WAL, and upsert (DBLog) | Needs a key. An update without its TOAST value cannot be upserted |
| Write the rows as logical messages into the source's WAL, each range under a lock | Needs nothing but the WAL, but writes the whole table into it and blocks the table's writers |
| Each copy loads from the source by itself | Shards get different snapshots, so one shard can skip a key update while another waits for the moved row. A copy that is down misses the resync |
| Capture spools the table's changes, and sends them after the rows | After a failover at the switch from rows to changes, the new capture cannot send what the old one had spooled, and some channels already have it |
| **Rows through the queues; workers defer the table's changes** | Chosen |

## The choice
Every step that must happen exactly once is driven by a logical message in the WAL. Only the rows are not in the WAL, and nothing depends on them until they are safely stored.

1. A logical message with a random *token* empties the table. From there on, workers put the table's changes into the staging table, as they do with chunks.
2. Capture takes a snapshot at LSN X from a temporary slot, and sends the rows in pieces of 512 kB. Each piece is attached to the commit of a tiny logical message,
   so it is an ordinary part: throttled, replicated and applied by every copy, including one that is down at the moment.
3. When the last piece is durable enough for the slot to be confirmed past it, another message opens the table. Its part replays the deferred changes above X
   like one staged transaction, including rows that move between channels.

A restart of capture, or any schema change to the table, invalidates the token, and the resync starts over. The rows are inside the parts themselves, and only three pieces
are unpublished at a time, so other tables' changes do not queue behind a backlog of them.

## What it costs
- `tidemark resync` of 5 million rows took 32 s on 16 cores, and meanwhile another table's lag was 13 ms at the median and 204 at worst,
  against 11 and 21 before ([`Measure.java`](experiments/revisions/Measure.java), one run, an otherwise idle source).
- The replay holds the consistent LSN for as long as it takes to apply the changes that were made *during* the resync.
- It is not resumable: a capture failover starts that table again.
- The snapshot waits for the source's open transactions, and needs a free slot and walsender for that long.

## Wrong guesses
- We assumed that the rows are safe once the gate has passed the last piece. With a replication factor of one they can still be lost, while the message that opens
  the table stays in the WAL and would open it with rows missing. That is the reason for the condition in step 3.
- We assumed that a copy rebuilt from the source could take the tables' descriptions from its snapshot. But only the WAL says which tables are closed at that LSN.

- We assumed that locking the table for one piece at a time keeps the source's DDL from waiting long. A test with DDL from several sessions hung the *source*: a
  resync that had been superseded left its session, and its lock, behind. Also, a piece is read only as fast as the replica accepts it. Tidemark now terminates a reading session
  that has kept anyone waiting for 2 s, and the source terminates one whose process has stopped.

## Details that the manual leaves out

### Copying again

A *resync* copies a table's rows from the source again. Tidemark starts one by itself when needed, and `tidemark resync TABLE...`
requests one (`--no-wait` returns at once). During a requested one all other tables go on, and so does that one on real tables. With row versions it raises SQLSTATE 40001, as does any parent of it. For any other, the site waits by default.
`tidemark status` shows the progress under its warnings. The replica keeps the table's last whole rows until it is open again, and after a requested resync its changes too, in case the source is lost, so it needs room for the table twice.

- **A resync waits only for open transactions that have written to that table,** and `status` gives their pids. It asks for no
  lock that a writer would have to wait for, and needs no replication slot.
- Up to 32 tables share a snapshot, which three connections read. Tables up to 8 MB have three more, and do not queue behind larger ones.
  A table that waits or fails delays no other. In all, resyncs take at most 13 connections of the source.
- A site that waits for the table gets its rows at full speed, and builds its secondary indexes just before it reopens. Otherwise the rows are
  paced, so that other tables do not lag behind them.
- If the table cannot be read, `resync` exits with 1 and the reason. Tidemark keeps trying, at least every 20 s.
- A resync holds a snapshot on the source while it reads. If all sites wait for the table, its rows may fill half of the queues' cap. Beyond that, if the replica is stopped or slow, the resync is abandoned and started
  over later: within about 3 s when a statement such as `CREATE INDEX CONCURRENTLY` waits for it, and after 30 s without progress
  otherwise.

To resync everything, also when the slot is lost, see `resync --all`.

A table that has become unsupported stays closed in the same way, with the reason in `status`, until it is fixed.
