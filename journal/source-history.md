# A source has to show that its log is ours

## The problem
Capture resumes at an LSN, and it used to check only the source's system identifier and that the slot was not ahead. A standby that is promoted while behind,
or a server started from an older image of its disk, passes both checks. It soon reaches the LSNs that we have read, but with other transactions at them,
and PostgreSQL streams from wherever it is asked. The replica would keep what the source lost, and skip what the source has written since.

## Options
- **Compare the end of the WAL with our position.** This costs nothing, but detects nothing once the source has written enough. Kept as a first check.
- **Read the timeline history.** Exact for every promotion and point-in-time recovery. It needs the timeline that was being read, and
  where that began, since two standbys can both become timeline 2. But a disk image keeps its timeline, and its slot too.
- **Keep a counter in a table on the source**, and remember its value. That means constant writes to the source, and misses a loss within the last interval.
  It was [added later](bugs/restored-source-with-an-early-clock-commits-below-the-consistent-lsn.md), as a limit on reading in a sequence.
- **Hash the raw bytes of the WAL** through a physical replication connection. That needs a second walsender at all times, which is always a little behind capture.
- **Read the last commits again.** The slot in a disk image is never ahead of the image's WAL, so the doubtful range can always be decoded.
  The last commit that we read must be there, with the same time, and no commit below our position may be newer than all those that we have read.

## The choice
Tidemark makes all these checks but the fourth, on every new connection. A virtual machine that was restored along with its memory keeps its server's start time,
so only the WAL itself can be trusted. The connection that streams is opened before the checks, so it cannot survive a later restore.

**The watermarks hold the evidence.** A watermark carries the time of the last commit below it, and that time is stored with it. `MonotonicCommitClock` makes the time
advance with every commit, by a microsecond if the source's clock has not. Reading again from the slot to the highest watermark must then arrive at exactly the same
time. An earlier time means that a commit was lost, and a later one that there is a commit which we never saw. This calculation needs a starting point, so the slot is confirmed only up to
just before a commit whose time was not adjusted. An idle source would then retain WAL for ever, so the last commit is also recorded in
ZooKeeper once a second (`VerifiedSourceRecord`), and the slot may be confirmed up to what is recorded. Under load, that holds the slot back by about 100 ms more.

The check runs up to the highest LSN anywhere in Tidemark, not just to the gate: one queue may be ahead of the others, and copies are ahead of
queues that were rebuilt. The copies are asked only in that case, or after a restart of the source, so that a copy that hangs does not delay a failover.
If the record in ZooKeeper is lost with the data directory, the timeline is assumed to be the one that the slot is on.

PostgreSQL sends a transaction without replicated changes only if it began streaming it before the commit. So only commits with a change that was not rolled back are counted.
Other applications' logical messages do not count as changes, because they [name no savepoint](silent-rollbacks.md).

**The check is nearly free.** The expensive step is starting a stream, since the source decodes from the slot's `restart_lsn`. So the check keeps the
messages that it reads, and capture continues with the same stream (`WalRereader`). At first it kept only up to 16 MB, in memory. Behind a transaction of
5 million rows the source then decoded 800 MB twice, for 30 s each. For a while the rest went to a temporary file, but that
[could stop the bookie for good](bugs/a-restart-filled-the-bookies-disk.md), so the price is paid again.

## What is still open
- **A restore in the middle of a connection that survives it.** If the lost commits were still in flight, TCP may splice the two histories
  ([the conditions, and what it would take](bugs/a-revert-can-splice-the-replication-stream.md)).

`tidemark verify` finds that. A new commit with the LSN and time of a lost one [is noticed](bugs/short-restore-with-the-same-commit-times-goes-unnoticed.md).

## Shutting down
A walsender delays the server's shutdown until its client has received all the WAL. A throttled capture does not read, yet it reports that it is alive,
so no timeout ends the stream. But a shutdown does end Tidemark's monitoring connection, which then cannot be opened again, and Tidemark now takes that as the signal to end the
stream. The monitoring connection is reopened every minute, because a smart shutdown waits for every session.

## What went wrong
- The first version checked only after a restart of the source, and took the last commit from the copies and from a record written every 5 s. It
  missed a server that was restored with its memory, and a restore from a recent image while the copies were unreachable. `SourceRestoreTest` has both cases.
- A different PostgreSQL cluster at the source's address was treated as a configuration error, which ended the process, so `status` no longer answered.
- The test that removes the data directory of a sharded replicator whose source has diverged found that heads refused any rebuilt queues: they identified
  their replicator by the queues' id.
- The copies' last commit was at first trusted as it was. After a large transaction that rolled back to a savepoint and committed
  nothing, a plain crash was taken for a restore. That can still happen if the data directory is lost as well.
- Rebuilding a lost copy from the source bypassed all these checks. The source must now pass them both before and after the rebuild.

## Details that the manual leaves out

### After a fault on the source

After a fault on the source, Tidemark continues by itself if the source still has all the WAL that Tidemark has read. Otherwise
Tidemark stops before it reads anything more, and says why in its log and in `tidemark status`. The replica stays readable at the
last LSN that was received, and if the right server comes back, replication continues.

| What happens | What Tidemark does |
|---|---|
| Restart or crash, also with `synchronous_commit = off` | Goes on. Only flushed WAL is ever sent, and a slot that has moved back is read from Tidemark's own position |
| Shutdown while capture is throttled | Closes the replication stream within a second or so. A *smart* shutdown may wait a minute for Tidemark's one idle session |
| Failover on 17 or newer, prepared as below | Goes on |
| Failover to a standby that was behind, or point-in-time recovery | Stops: *the source's timeline forked below the replica's position* |
| Failover on 15 or 16; a base backup; a slot that was invalidated, or dropped without a copy | Stops: *the WAL of replication slot ... is gone from the source* |
| The former primary answers again | Stops: *the source's timeline does not descend from the one that was being read* |
| An older image of its disk, with or without its memory, or writes lost with `fsync = off` | Stops: *the source has lost WAL that Tidemark had already read* |
| Someone else has read, advanced or recreated the slot | Stops: *the source has released WAL that neither the queues nor the replica have* |
| A release before 15.13, 16.9 or 17.5, whose walsender can leave out a table's changes | Stops until the source is updated. `check` refuses it too |
| `ALTER DATABASE ... SET TABLESPACE` while capture has a backlog | Stops: *the source can no longer decode WAL that the replica needs*. Run `tidemark wait` before such a move |
| Under logical decoding, [DDL is tried again after a vacuum has removed its first try](bugs/a-vacuum-between-two-tries-of-ddl-stops-the-walsender.md) | Can stop in the same way |
| Another cluster or database at the address | Stops: *the source is not the one that the replica was copied from*. `run` then refuses to start, with exit code 2 |

Every new connection is checked, and a revert to a snapshot with memory breaks the old ones. The physical decoder also reads live WAL a second time, and stops if it has changed.
With logical decoding, the source decodes it a second time. While the slot keeps over 64 MB, [one case is not seen](bugs/a-revert-can-splice-the-replication-stream.md):
the source is back within 0.5 s, and what was lost was still on its way to Tidemark, and is replaced by exactly as many bytes. Run `tidemark verify` after any such revert.

After a fork or a restore, the replica may hold committed transactions that the source has lost. Save them first. Then follow the
new history with `tidemark resync --all`. If the only copy that has them was away, the others follow the restored source. That copy is then
left as it is when it returns, and the status says *holds WAL that the source has lost*.
It says *may hold* if the copy has published what its receipt lacks, or if the record of that time is gone, as when the source was restored to before it, or [the data directory and the first copy are lost and the source has no record either](bugs/second-site-needs-an-operator-if-the-source-has-no-record-either.md).
The other shards of its site are left as they are too.

### Notes on the source

A disk that has been restored cannot tell that itself. So Tidemark keeps six LSNs and one number on the source, in sequences of a second schema, whose name ends in `_notes`, and raises each as the table says.

| Sequence | Says | Is written |
|---|---|---|
| `read_limit` | Capture has read nothing beyond this | About every two seconds under load, and once for every 32 kB of WAL at most |
| `commit_limit` | Capture has passed on no commit beyond this, except those of a digest | Just after it passes commits on, and the physical decoder has read them twice: for many at once under load, and about 300 times a second at most |
| `released` | Capture gave up the WAL to here before every copy had applied it | For about every 128 MB of WAL behind a stalled copy |
| `paused_at`, `resumed_from` | Whether a pause is in force | By `pause` and `resume` |
| `waited_until` | When a site last ceased to wait for closed tables | When `on-closed-table` becomes `"continue"`, and for new queues |
| `attempt` | The last capture attempt that accepted this source | At each start or takeover of capture |

Two more, `resyncing` and `lost_rows`, name a table for which a cut-off is refused.

Each attempt also writes the limits that the last 100 have found into the comment on the constraint `anchor`, in the first schema. The receipts of copies that are away are kept there too. A schema-only dump shows that as a change.
It is left out if one of your event triggers would fire.

A source whose `read_limit` or `commit_limit` is below what Tidemark has read was restored, and is not followed. Capture stops if it cannot write there.
A crash can leave `commit_limit` a few commits short. The queues and the copies have a digest of those, and the source is followed if its WAL gives the same one.
Every role may read these sequences, as `pg_dump` has to. [Do not set them](bugs/note-that-is-reset-before-a-restart-stops-replication.md).

The source also keeps the WAL that a copy has yet to apply, although replicated queues have it: about 256 MB at most, or a quarter of `max_slot_wal_keep_size`.
Within that, queues that lose most of their disks at once are made again from the source. Beyond it, Tidemark copies all tables again by itself, once no pause is in force.
