# Copying one table again while the others go on

The snapshot from a temporary slot, and the copying of one table after another, have since been [replaced](recopy-snapshots.md).

## The problem
`USING`, a volatile default, `CREATE TABLE AS` and a renamed enum label change rows and log nothing. The table has to be read again,
on every copy of every site, without stopping the consistent LSN, in bounded memory, and with any process dying meanwhile. It must work
for a table without a key, and for updates that leave out a TOAST value.

## Options
These were reasoned through against those cases; only the last was built.

| Option | Why not |
|---|---|
| Load it at the barrier, while all channels wait | Simple, but every table's lag is then the time of the copy |
| Key ranges between two watermarks in the log, with upserts (DBLog) | Needs a key. An update without its TOAST value cannot be upserted |
| Rows as messages in the source's log, each range under a lock | Follows from the log alone, but doubles the table in the source's log and blocks its writers |
| Each copy loads from the source by itself | Shards get different snapshots, so a handover can be skipped on one and awaited on another. A copy that is away misses it |
| Capture spools the table's changes, and sends them after the rows | At the seam, a successor cannot send what its predecessor had spooled, and some channels already have it |
| **Rows through the queues; workers defer the table's changes** | Chosen |

## The choice
Everything that must happen exactly once follows from the log; only the rows do not, and nothing rests on them until they are safe.

1. A notice with a random *token* empties the table. From there on, workers put its changes into the stage, where they would put chunks.
2. Capture takes a snapshot X from a temporary slot, and sends the rows in pieces of 512 kB. Each rides on the commit of a tiny notice,
   so it is an ordinary part: throttled, replicated and applied by every copy, also one that is away for now.
3. When the source could release its log past the last piece, a notice opens the table. Its part replays the deferred changes above X
   like one staged transaction, with handovers and all.

A new attempt, or any revision of the table, voids the token, and it starts over. Rows go in the parts themselves and only three pieces
are unpublished at a time, so other tables' changes do not queue behind a backlog of them.

## What it costs
- `tidemark resync` of 5 million rows took 32 s on 16 cores, and meanwhile another table's lag was 13 ms at the median and 204 at worst,
  against 11 and 21 before ([`Measure.java`](experiments/revisions/Measure.java), one run, an otherwise idle source).
- The replay holds the consistent LSN for as long as the changes made *during* the copy take to apply.
- It is not resumable: a capture failover starts that table again.
- The snapshot waits for the source's open transactions, and needs a free slot and walsender for that long.

## Wrong guesses
- That "the gate has passed the last piece" makes the rows safe. With one copy of the queues they can still be lost, while the opening
  notice stays in the log and would open a table with rows missing. Hence step 3's condition.
- That a copy rebuilt from the source could describe the tables from its snapshot. Only the log knows which are closed there.

- That a lock for one piece at a time keeps the source's DDL from waiting long. A test with DDL from several sessions hung the *source*: a
  copy that had been overtaken left its session, and its lock, behind. And a piece is read only as fast as the replica takes it. A reader
  that has kept anyone waiting for 2 s is now ended, and the source ends one whose process has stopped.

## Still open
If a shard is rebuilt from the source while a table is being copied, and the opening notice falls between its snapshot and its request
to start over, another shard's replay can wait for a handover that the rebuilt one dropped. That holds the LSN; it gives no wrong answer.
