# A queue's disk that fills

## The problem
A full disk should throttle capture, and no more. A queue node refuses frames once its disk is down to `queue.reserve`; the senders'
buffers then fill and capture stops, with no code of its own for the case (`./tidemark scenario throttle --variant disk`).

But another program can take the disk **to the last byte** between two checks. On separate machines that once lost acknowledged
frames: "No such entry" after a restart. And once, on two starved cores with room to spare, one frame could never be read again:
"Error while reading ledger".

## What BookKeeper 4.18 does
An entry is acknowledged from the journal and waits in a cache. Every second a checkpoint moves the cache to the entry log and
releases the journal. Reading the source showed four ways for that to go wrong.

| | Mended by | Fails without that |
|---|---|---|
| **A checkpoint that follows a failed one succeeds** if nothing new has come in, since it looks only at the other half of the cache. The journal is released, and the entries are in memory alone. Shutting down makes just such a pair | `Fuse`: after one failed write no other is tried | `FullDiskTest` (the whole ledger is gone), `StorageTest` |
| After a write that failed half way, the entry log has lost count of its position, and later entries get wrong addresses. Compaction can cause that too | The same fuse, on the log | From reading only |
| The journal has no checksums and is extended ahead, so a record that was cut short is replayed with zeros for its end. It was never acknowledged, but a ledger's recovery cannot get past it | `Storage` checks the entry's own checksum on replay | `FullDiskTest` ("Entry digest does not match") |
| **A thread that stalls while adding to the cache**, for as long as a checkpoint takes, leaves its entry's name on bytes that are then reused. The next checkpoint but one stores them over the good copy | `LockedCache` | `StorageTest` ("Found entry 3, should have found entry 1") |

The first fits the lost frames and the last the unreadable one, which a client sees as "Error while reading ledger". The disks of
those two incidents were not kept, so that is a match of symptoms.

## The choice
Stop at the first failed write, close the storage without flushing, wait for room, and replay the journal: the way of every other
failure here. The node does that by itself, in the same process. Until 32 MB are free it serves no reads either.

- **Retrying the write** would need the entry log, the journal and RocksDB each to be right after a partial one. Two are not.
- **A ballast file**, released on trouble, goes to the program that is still filling the disk. It was not built.

One case still ends the process, with exit code 1 and nothing lost: the disk fills again between the opening of the storage's two
indexes. Nothing can then close the first.

## What went wrong on the way
- We first blamed starting on a full disk, and restarted the storage when there was room. The stopped one still held its index, and
  each try leaked a cache.
- Filling a `tmpfs` never reproduced the loss. Releasing the journal is itself a write, of 16 bytes, and must succeed where the larger
  one failed. A limit on the size of files (`prlimit`) does that every time.
- The first test of the cache passed without the mending: reading ahead had found the good copy. The product does not read ahead.
