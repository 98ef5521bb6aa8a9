# A node distrusts its disk at every start

## The problem
BookKeeper and ZooKeeper both assume that data which a node has fsynced stays on its disk. A volume restored from a snapshot breaks that assumption.
Suppose that one of three nodes misses some writes, and a second loses them in such a restore. Those two form a majority, and agree that the writes
never happened. With a replication factor of three, the source has been allowed to recycle that WAL by then, so the changes are gone. `OldDiskTest` sets
this up for each of the two systems. Before this work, both of its tests ended with the error "the source has released log that is in
neither the queues nor the replica's reach", and a bookie with an empty disk never came back. The ZooKeeper test
also fails in that way when only `RecoveringQuorumPeer` is switched off.

## Options
- **Detect the old disk**, by a cookie, a clean-shutdown flag or a boot counter that is also kept in ZooKeeper. But a snapshot of a
  running node has the right cookie and counter, and looks just like a power loss. A counter that advances periodically narrows the gap,
  but for ZooKeeper itself it would be kept by the very server that has missed the writes.
- **Distrust the disk at every start, using the systems' own options.** ZooKeeper's `initialize` marker covers only an empty disk.
  BookKeeper's integrity check puts ledgers into a state called *limbo*, and ends it by ledger recovery, which needs two bookies that are not in limbo. By our
  reading of the code, neither system would come back after all nodes lost power.
- **Distrust the disk at every start, and believe a majority of the other nodes**, whether or not they have just started too. Chosen. If
  at most one disk is bad, then either it is this node's and the others have the write, or this node has the write.

## How it works
**ZooKeeper** (`RecoveringQuorumPeer`, `RecoveryVotes`). Until a server has synced with a leader once, it accepts the result of an election only
when it knows of a majority, not counting itself, that has nothing newer than the candidate.

**BookKeeper** (`LedgerRepair`, `LedgerReplica`). Before a bookie serves requests, it puts its open ledgers into limbo, in which it accepts entries
but never answers that an entry does not exist. It fences the ledgers that ZooKeeper does not list as open. Writers roll over to a new ledger whenever a bookie comes or goes
(`BookieHealthCheck`). Once a ledger is closed, the bookie fetches all the entries that the others have, and takes the ledger out of limbo; if no writer closes the ledger, the bookie
fences it first. Afterwards it fills the gaps in its other ledgers, and takes on those that are under-replicated. BookKeeper's own
auto-recovery only re-replicates to a spare bookie, and a cluster of three has none.
Replace the next disk only after the node's log says "queue: this node has caught up".

**A replication factor of one.** Queues that end before what the replica has applied are rebuilt from the source. If they are empty, capture stops with an error, whose hint is
to remove the data directory, which has the same effect. For this check, capture must reach the replica once each time that it starts.

## The price
A first start needs all three ZooKeeper servers. If two or three went down together, all must come back; replace one that is
gone for good by starting it with an empty data directory. A cluster of five should need four, but that was not tried. Letting two servers start without the third
is exactly the case that this design guards against, so the restriction stays.

## Measured
[A lost queue node](lost-queue-node.md) gives the cost of a bookie's loss and return. With one node paused, a new capture process took 0.7 and
3.7 s from connecting to the gate to streaming WAL.

## What cannot be detected
- Two bad disks at once, or a second one before the first has caught up. An empty disk counts as bad. Capture finds that from the slot or
  the copies' cursors, and [makes the queues again](bugs/two-bad-disks-lose-acknowledged-frames.md). If the source has released that WAL, it [copies all tables again](bugs/two-bad-disks-lose-frames-behind-a-stalled-site.md).
- A disk that changes under a running process, or a virtual machine restored with its memory: the checks run only when a process starts.
- An old disk on the only ZooKeeper server. A replication factor of three needs three ZooKeeper servers.
- With a replication factor of one and the bookie on a node of its own: lost frames that a surviving apply node has already read, but commits only after the
  restarted capture has made its check.

## What went wrong on the way
- Version 2 of the BookKeeper client's protocol does not handle limbo's error code. `PatchedLedgerStorage` reports a failed read instead.
- A bookie that came back from a long pause stayed unregistered for 20 s, BookKeeper's default wait before it retries.
  Pausing a second bookie in that time stalled the ledgers that were on only two bookies for as long as the pause lasted, 10 s.
- When recovery read 16 entries at a time, it waited for a paused bookie's 5 s timeout, because the client asks no further bookie once
  one has answered for any entry of the batch. Recovery again reads one entry at a time.
- The limit on the data that can accumulate for a paused bookie (96 MB) comes from reading the client's code. No test reaches it.
