# A source has to show that its log is ours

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
All but the third and fourth, on every new connection. A server that was set back along with its memory has the start time that it had,
so nothing short of its log can be trusted. Whatever streams was connected before the checks, and cannot outlive a later restore.

**The proof is in the marks.** A mark carries the time of the last commit below it, and is durable with it. `MonotonicCommitClock` makes that time
move with every commit, by a microsecond if the clock has not. Reading from the slot to the highest mark must then count out the very same
time: less, and a commit is lost; more, and there is one that we never saw. The count needs a start, so the slot is confirmed only up to
just before a commit that kept its own time. A quiet source would then keep its log for ever, so the last commit is also noted in
ZooKeeper once a second (`VerifiedSourceRecord`), and what is noted may be released. That holds the slot back by about 100 ms more under load.

The position that counts is the highest anywhere, not the gate: one queue may be ahead of the others, and copies are ahead of
queues that were rebuilt. The copies are asked only then, or after a restart of the source, so that one that hangs delays no takeover.
If the note is lost with the data directory, the timeline is taken to be the one on which the slot stands.

A transaction with nothing for us is sent if it was streamed early and otherwise not, so only commits with a surviving change count.
Others' logical messages are no change: they [name no savepoint](silent-rollbacks.md).

**It is nearly free.** Starting a stream is what costs, since the source decodes from the slot's `restart_lsn`. So the check keeps its
messages, and capture goes on with the same stream (`WalRereader`). At first that was only up to 16 MB, in memory. Behind a transaction of
5 million rows the source then decoded 800 MB twice, for 30 s each. Now the rest goes to a temporary file, up to 2 GB (`MessageSpool`).

## What cannot be closed
- **A restore in the middle of a connection that survives it.** A server set back with its memory sends bytes that we have already
  acknowledged, and so as a rule cannot go on with our TCP stream. If less was lost than fits in its send window, TCP may splice the two
  histories. The protocol has no checksum over the stream, so that is noticed only if the splice breaks a message, or TLS.
- **Three losses at once:** the data directory is gone, the source is set back with its clock, and its new log has a commit that ends at
  the very LSN of the copies' last. The copies know only an upper bound of that commit's time.

`tidemark verify` finds both.

## Shutting down
A walsender keeps the server up until its client has all the log. A throttled reader does not read, yet it reports that it is alive,
so no timeout ends it. The connection that watches the source is ended by the shutdown and cannot be opened again, and that now ends the
stream. It is renewed every minute, because a smart shutdown waits for every session.

## What went wrong
- The first version checked only after a restart of the source, and took the last commit from the copies and from a note every 5 s. It
  missed a server set back with its memory, and a young image while the copies were away. `SourceRestoreTest` has both.
- Another cluster at the address was a configuration error, which ended the process, and with it `status`.
- The test that removes the data directory of a forked, sharded replica found that heads refused any rebuilt queues: they knew
  their replicator by the queues' id.
- The copies' last commit was at first trusted as it was. After a large transaction that rolled back to a savepoint and committed
  nothing, a plain crash was taken for a restore. That can still happen if the data directory is lost as well.
- Filling a lost copy from the source went around all these checks. It now needs the same admission, before and after.
