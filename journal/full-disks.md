# A queue's disk that fills

## The problem
A full disk should throttle capture, and no more.

## The choice
A queue node refuses frames once its disk is down to `queue.reserve`. The senders' buffers then fill and capture stops, with no code
of its own for the case; the status names the node. `./tidemark scenario throttle --variant disk` shows it.

## What is still wrong
That holds while the reserve lasts. When another program took the disk **to the last byte** within the half second between two checks,
BookKeeper's flush failed and its storage stopped. Three things followed, on separate machines:

1. Started again in the same process, it never wrote. We first blamed starting on a full disk, and restarted it when there was room.
   That was wrong and made it worse: the stopped storage still held its index open, and each try leaked a cache.
2. So the process now ends with exit code 1 when the storage cannot be reopened.
3. **Once, after a restart, acknowledged entries were gone** ("No such entry"), and capture never went on. No read was wrong. With one
   copy the source still has that log, and removing the data directory rebuilds the queues. With three, it would take two such disks at
   once to lose frames. The guess is that a later flush released the journal past the one that failed.

[A patch](experiments/wary-storage.patch) makes every flush fail after one has. Three local runs with it and three without did not
reproduce the loss; one of each had not caught up 15 s after the restart, on an overloaded machine. So it is unproven, and not in use.
Until this is solved, give the queues a disk that nothing else writes to.
