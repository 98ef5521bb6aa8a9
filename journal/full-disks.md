# A queue's disk that fills

## The problem
A full disk should throttle capture, and do nothing worse. A bookie refuses frames once its free space is down to `queue.reserve`. The senders'
buffers then fill and capture stops reading, without any special code for this case (`./tidemark scenario throttle --variant disk`).

But another program can fill the disk **to the last byte** between two checks. On separate machines that once lost acknowledged
frames: "No such entry" after a restart. And once, on two overloaded cores with plenty of disk space, one frame became permanently unreadable:
"Error while reading ledger".

## What BookKeeper 4.18 does
A bookie acknowledges an entry once it is in the bookie's journal, and keeps it in a write cache. Every second a checkpoint moves the cache to the entry log and
lets the journal be deleted up to there. Reading BookKeeper's source code showed five ways for that to go wrong.

| Defect | Fixed by | Test that fails without the fix |
|---|---|---|
| **A checkpoint that follows a failed one succeeds** if nothing new has come in, since it looks only at the other half of the cache. The journal is released, and the entries are in memory alone. Shutting down makes just such a pair | `WriteFailureLatch`: after one failed write no other is tried | `FullDiskTest` (the whole ledger is gone), `PatchedLedgerStorageTest` |
| After a write that failed half way, the entry log's position is wrong, and later entries get wrong addresses. Compaction can cause that too | The same latch, on the entry log | `PatchedLedgerStorageTest` shows the latch. The wrong offsets were found by reading |
| The journal has no checksums and is extended ahead, so a record that was cut short is replayed with zeros for its end. It was never acknowledged, but a ledger's recovery cannot get past it | `PatchedLedgerStorage` checks the entry's own checksum on replay | `FullDiskTest` ("Entry digest does not match") |
| **A thread that stalls while adding to the cache**, for as long as a checkpoint takes, leaves an index entry that points at a cache buffer which is then reused. The checkpoint after next stores those bytes in place of the good entry | `LockedWriteCache` | `PatchedLedgerStorageTest` ("Found entry 3, should have found entry 1") |
| A journal record that is cut short inside a new ledger's master key is replayed with a wrong key. The bookie then permanently refuses to write or fence that ledger, or fails at every start if its index has the true key | `JournalKeys` completes the record before the replay, which is possible because all our ledgers have the same key | `EmbeddedBookieTest` (unauthorized access; a node that stops) |

The first fits the lost frames and the fourth the unreadable one, which a client sees as "Error while reading ledger". The disks of
those two incidents were not kept, so that is a match of symptoms.

## The choice
The bookie stops at the first failed write, closes its storage without flushing, waits for free space, and replays the journal. Tidemark recovers from every other
failure in the same way, by restarting from what is durable. The node does this by itself, in the same process. Until 32 MB are free it serves no reads either.

- **Retrying the write** would need the entry log, the journal and RocksDB each to behave correctly after a partial write. Two of them do not.
- **A ballast file** could be deleted when the disk fills, but the space would go to the program that is still filling the disk. It was not built.

We kept a `tmpfs`, which also held ZooKeeper's files, at zero free bytes for 10 s. Once there was space again, the replica caught up in 1.5 to 2.7 s
with one node (three trials), and in 1.5 to 3.3 s with three nodes all on that disk (six trials).

## What went wrong on the way
- We first blamed starting on a full disk, and restarted the storage when there was space. But the stopped storage still held its index open, and
  each try leaked a cache.
- Filling a `tmpfs` never reproduced the loss. Recording that the journal may be deleted is itself a write, of 16 bytes, and the loss needs that write to succeed after the larger
  one has failed. A limit on the size of files (`prlimit`) produces that every time.
- Restarting within the process was the hard part, as filling and freeing a `tmpfs` dozens of times showed. The disk filled
  again between the opening of the two indexes, and the first stayed locked (`IndexOpener`). A failing bookie closed its index during a
  read, which crashed the process. And ZooKeeper, which is not allowed to exit the process, carried on without the snapshot that it could not write.
  In one trial before these were fixed, a node failed at every start after the disk was free again. The cause was not logged. At that time a failed
  bookie's leftover thread could discard its successor's journal. That is fixed too, and the problem has not recurred in about 100 failures since.
- The first test of the cache passed without the fix, because read-ahead had found the good entry. Tidemark itself does not use read-ahead.
