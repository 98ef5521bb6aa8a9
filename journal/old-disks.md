# A node distrusts its disk at every start

## The problem
BookKeeper and ZooKeeper both assume that what a node has synced stays. A volume restored from a snapshot breaks that.
Of three nodes, let one miss some writes and a second forget them: those two are a majority, and agree that the writes
never happened. With three copies the source has released its log by then, so the changes are gone. `OldDiskTest` stages
this for each of the two systems. Before this work both of its tests ended in "the source has released log that is in
neither the queues nor the replica's reach", and a queue node with an empty disk never came back. The coordination test
also fails that way with only `RecoveringQuorumPeer` switched off.

## Options
- **Notice the old disk**, by a cookie, a clean-shutdown mark or a boot counter kept in ZooKeeper too. A snapshot of a
  running node has the right cookie and counter, and looks just like a power loss. A counter that ticks narrows the gap,
  but for ZooKeeper it would be kept by the very member that has missed the writes.
- **Distrust every start, by the systems' own switches.** ZooKeeper's `initialize` marker covers only an empty disk.
  BookKeeper's integrity check leaves limbo by ledger recovery, which needs two nodes that are not in limbo. By our
  reading of the code, neither would come back after all nodes lost power.
- **Distrust every start, and believe a majority of the others**, whether or not they have just started too. Chosen. If
  at most one disk is bad, either it is ours and the others have the write, or ours has it.

## How it works
**Coordination** (`RecoveringQuorumPeer`, `RecoveryVotes`). Until it has synced with a leader once, a member leaves an election only
when a majority without itself is known to have nothing newer than the candidate.

**Queues** (`LedgerRepair`, `LedgerCopy`). Before it answers, a node puts its open ledgers into BookKeeper's limbo, where it takes entries
but never denies one, and fences those that coordination does not list as open. Writers change ledgers when a node comes or goes
(`BookieHealthCheck`). Once a ledger is closed, the node fetches all that the others have and leaves limbo; if no writer closes it, the node
fences it first. Afterwards it fills the holes in its other ledgers, and takes on those that are short of a copy. BookKeeper's
auto-recovery only moves copies to a spare node, and three nodes have none.
Replace the next disk only after the log says "queue: this node has caught up".

**One copy.** Queues that are empty, or end before what the replica has applied, stop capture with an error. Its hint,
to remove the data directory, has them rebuilt from the source. Each capture attempt needs the replica once for this check.

## The price
A first start needs all three coordination nodes. If two or three went down together, all must come back; one that is
gone for good is started with an empty data directory. Five nodes should need four, but that was not tried. Letting two start without the third
is the very case that this guards against, so it stays.

## Measured
What a node's loss and return cost is in [a lost queue node](lost-queue-node.md). With a node paused, a new capture process took 0.7 and
3.7 s from reaching the gate to following the log.

## What cannot be detected
- Two bad disks at once, or a second before the first has caught up. An empty disk counts as one. Capture then stops
  if the source has released what is missing; that check does not cover frames that are lost but not yet released.
- A disk that changes under a running process, or a virtual machine restored with its memory: there is no start.
- An old disk on the only coordination node. Three copies of the queues need three coordination nodes.
- With one copy on a node of its own: lost frames that a surviving apply node has read, but commits only after the
  next capture attempt's check.

## What went wrong on the way
- The client's version 2 protocol has no case for limbo's error code. `PatchedLedgerStorage` sends a failed read instead.
- A node that came back from a long pause stayed unregistered for 20 s, BookKeeper's default wait before it retries.
  Pausing a second node in that time stalled the two-copy ledgers for as long as the pause lasted, 10 s.
- Recovery that read 16 entries at a time waited out a paused node's 5 s timeout: the client asks no further node once
  it has heard from one about any entry of the batch. It reads one at a time again.
- The bound on what piles up for a paused node (96 MB) comes from reading the client. No test reaches it.
