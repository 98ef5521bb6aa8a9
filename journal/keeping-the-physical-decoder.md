# Keeping the physical decoder at work

## The problem
Only the physical decoder meets the goals for rate and lag, and four things took it away or made it costly, all in silence.

| Cause | How it was found | What it cost |
|---|---|---|
| A minor release newer than Tidemark | Reading `CheckedReleases` | The walsender for every user, after PostgreSQL's next quarterly release |
| 600,000 savepoints in another database | An independent test of field conditions | A handover, and 2 to 5 s of lag |
| An idle transaction in another database, behind 12 million rows | The same | The quiet source reread 1,516 MB in 8 s, against 1 MB |
| A row of 20 MB behind that transaction | The same | A handover, and 11 s for all tables |

## A newer minor release
| Option | |
|---|---|
| Accept it, and rely on the strict checks of records and on the audit | The audit finds a wrong row only after it has been published |
| Audit all of the first commits after the takeover | The same fault, and the audit leaves out large transactions and DDL |
| Keep both decoders' events and compare them, as `AuditSample` does | A large open transaction would have to be kept, or would spoil the sample |
| **Compare each commit's hash before the takeover** (`DecoderTrial`) | Chosen. `CommitHasher` already gives the same hash for both decoders, streamed or not, in constant memory |

Every stream begins with a walsender, and the physical decoder prepares beside it, so the trial costs no connection. It uses up the candidate's events, and a new reader follows it.
A difference is only a reason to give up for now: `pgoutput`'s output for a transaction that was open across DDL depends on its caches, so a difference need not be a bug.
The release that passed is kept in ZooKeeper with the decoder's status, or each failover would begin on the walsender.

A hundred commits is a guess. A changed form of a heap record shows in the first few. A changed form of a rare type does not, however many there are; the probe of printed values at each start and the audit remain for that.
A reader that waits for its takeover has the walsender send a keepalive every 20 ms. One on trial does not, since a quiet source could keep it there for days.

No real newer release exists to test with. `NewerReleaseTest` has a proxy claim 18.99, and `DecoderTrialTest` plants the differences.

## Savepoints
The limit of 400,000 came from 80 bytes for each, in a `HashMap` and a list of boxes. With `IntMap` and an array a million take 22 MB, which is less than before.
The limit stays at a million, since `SavepointSums` keeps 2^20 sums. A savepoint whose first record writes to another database's heap is not counted at all.

Left: a commit record lists all its savepoints, in four bytes each, and one above the largest row (16 MB) still causes a handover, from any database.
This was tested on synthetic WAL only (`WalDecoderMemoryTest`). What the replica makes of a million savepoints was not measured.

## The slot
An advance rereads the WAL from `restart_lsn`, which cannot pass an open transaction. Skipping all advances until that ends would be wrong: `restart_lsn` may still be short of it, as after a pause,
and the source would keep that WAL. So the slot rests only after an advance that moved nothing under the same oldest transaction as the one before, and only for 100 times as long as that took.
The rest ends at once when that transaction does. The slot's copy follows the slot, so it rests too. With `idle_replication_slot_timeout` there is no rest, since an invalid slot costs a full resync.

By that rule the case above rereads its 750 MB twice in some 150 s, where it did in 8. That is computed; the test shows only that the slot rests and then moves. No sample is audited during a rest.

## Not done: a huge row
A row above 16 MB of text still causes a handover. The decoder holds it up to five times: TOAST chunks in a growing array, decompressed, text in a growing array, and the copy.
A higher limit would not fit the heap beside capture's other buffers. The fix is to print a large value in pieces, straight into `ValueFragment`s, as its chunks arrive. That is simple for
uncompressed `text` and `bytea`, and needs a streaming `pglz` and LZ4 for the rest. The fragments need the row's key for their channel, though, and that comes last, so the chunks have to wait in a file.
