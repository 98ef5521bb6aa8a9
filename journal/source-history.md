# A restarted source has to show that its log is ours

## The problem
Capture resumes at an LSN, and checked only the cluster's id and that the slot was not ahead. A standby that is promoted while behind,
or a server started from an older image of its disk, passes both checks. It soon has our LSNs again, with other transactions at them,
and PostgreSQL streams from wherever it is asked. The replica would keep what the source lost and skip what it wrote since.

## Options
- **Compare the end of the log with our position.** Free, and blind as soon as the source has written enough. Kept as a first check.
- **Read the timeline history.** Exact for every promotion and point-in-time recovery. It needs the timeline that was being read, and
  where that began, since two standbys can both become timeline 2. But a disk image keeps its timeline, and its slot too.
- **Count in a table on the source**, and remember the count. It writes to the source for ever, and misses the last interval.
- **Hash the log's raw bytes** through a physical connection. A second walsender at all times, and always a little behind capture.
- **Read the last commits again.** The slot in an image is no further than the image, so the stretch in doubt can always be decoded.
  Our last commit must be there, with its time, and no commit below our position may be younger than all that we have read.

## The choice
All but the third and fourth, and only when the server's start time or timeline has changed: a failover of capture pays nothing.
The result is noted in ZooKeeper before anything is streamed (`Admission`). The checks run on the connection that will stream.

The position that counts is the highest anywhere, not the gate: one queue may be ahead of the others, and copies are ahead of
queues that were rebuilt. The last commit comes from the copies, which know it exactly, and from a note made every 5 s in case they are
away. If the note is lost with the data directory, the timeline is taken to be the one on which the slot stands.

A transaction with nothing for us is sent if it was streamed early and otherwise not, so only commits with a change that
counts are relied on. The copies cannot tell the difference, so capture notes any other commit at once.

The price is that after a restart the source decodes from the slot's `restart_lsn` twice. What is left open: an image that is less than
5 s older than the last commit read, restored while no copy that has that commit answers, with no commit of its own below our position.
Nor is a server that is rolled back together with its memory noticed, once its log has passed ours. `tidemark verify` finds both.

## Shutting down
A walsender keeps the server up until its client has all the log. A throttled reader does not read, yet it reports that it is alive,
so no timeout ends it. The connection that watches the source is ended by the shutdown and cannot be opened again, and that now ends the
stream. It is renewed every minute, because a smart shutdown waits for every session.

## What went wrong
- Another cluster at the address was a configuration error, which ended the process, and with it `status`.
- The test that removes the data directory of a forked, sharded replica found that heads refused any rebuilt queues: they knew
  their replicator by the queues' id.
- The copies' last commit was at first trusted as it was. After a large transaction that rolled back to a savepoint and committed
  nothing, a plain crash was taken for a restore. That can still happen if the data directory is lost as well.
- Filling a lost copy from the source went around all these checks. It now needs the same admission, before and after.
