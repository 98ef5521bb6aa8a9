# A queue's disk that fills

## The problem
A full disk should throttle capture, and no more. A queue node refuses frames once its disk is down to `queue.reserve`; the senders'
buffers then fill and capture stops, with no code of its own for the case (`./tidemark scenario throttle --variant disk`).

But another program can take the disk **to the last byte** between two checks. On separate machines that once lost acknowledged
frames: "No such entry" after a restart. And once, on two starved cores with room to spare, one frame could never be read again:
"Error while reading ledger".

## What BookKeeper 4.18 does
An entry is acknowledged from the journal and waits in a cache. Every second a checkpoint moves the cache to the entry log and
releases the journal. Reading the source showed five ways for that to go wrong.

| | Mended by | Fails without that |
|---|---|---|
| **A checkpoint that follows a failed one succeeds** if nothing new has come in, since it looks only at the other half of the cache. The journal is released, and the entries are in memory alone. Shutting down makes just such a pair | `WriteFailureLatch`: after one failed write no other is tried | `FullDiskTest` (the whole ledger is gone), `PatchedLedgerStorageTest` |
| After a write that failed half way, the entry log has lost count of its position, and later entries get wrong addresses. Compaction can cause that too | The same fuse, on the log | From reading only |
| The journal has no checksums and is extended ahead, so a record that was cut short is replayed with zeros for its end. It was never acknowledged, but a ledger's recovery cannot get past it | `PatchedLedgerStorage` checks the entry's own checksum on replay | `FullDiskTest` ("Entry digest does not match") |
| **A thread that stalls while adding to the cache**, for as long as a checkpoint takes, leaves its entry's name on bytes that are then reused. The next checkpoint but one stores them over the good copy | `LockedWriteCache` | `PatchedLedgerStorageTest` ("Found entry 3, should have found entry 1") |
| A record that is cut short inside a new ledger's key is replayed with a wrong key. The node then refuses that ledger's entries and its fence for good, or fails every start if its index has the true key | `JournalKeys` completes the record before the replay: all our ledgers have the same key | `TornKeyTest` (unauthorized access; a node that stops) |

The first fits the lost frames and the fourth the unreadable one, which a client sees as "Error while reading ledger". The disks of
those two incidents were not kept, so that is a match of symptoms.

## The choice
Stop at the first failed write, close the storage without flushing, wait for room, and replay the journal: the way of every other
failure here. The node does that by itself, in the same process. Until 32 MB are free it serves no reads either.

- **Retrying the write** would need the entry log, the journal and RocksDB each to be right after a partial one. Two are not.
- **A ballast file**, released on trouble, goes to the program that is still filling the disk. It was not built.

On a `tmpfs` that was kept at zero bytes for 10 s, coordination's files included, the replica had caught up 1.5 to 2.7 s after there
was room again with one node (three trials), and 1.5 to 3.3 s with three nodes all on that disk (six trials).

## What went wrong on the way
- We first blamed starting on a full disk, and restarted the storage when there was room. The stopped one still held its index, and
  each try leaked a cache.
- Filling a `tmpfs` never reproduced the loss. Releasing the journal is itself a write, of 16 bytes, and must succeed where the larger
  one failed. A limit on the size of files (`prlimit`) does that every time.
- Restarting in the process was the hard part, and a `tmpfs` that was filled and freed dozens of times showed it. The disk filled
  again between the opening of the two indexes, and the first stayed locked (`IndexOpener`). A failing bookie closed its index under a
  running read, which crashed the process. And ZooKeeper, forbidden to exit, carried on without the snapshot that it could not write.
  In one trial before these were mended, a node failed every start after the disk was free again. The cause was not logged. A failed
  bookie's leftover thread could then release its successor's journal, which is mended too, and about 100 failures since have not repeated it.
- The first test of the cache passed without the mending: reading ahead had found the good copy. The product does not read ahead.
