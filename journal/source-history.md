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
