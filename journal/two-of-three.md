# Two of three nodes are enough

## The problem
A server [distrusts its disk at every start](old-disks.md), until both its peers have answered. So a clean restart beside a dead node, or a power cut that one
node did not survive, stopped replication until the third was back. With two heads it stopped reads too. Replacing a dead node under a new name stopped capture for good.

## What no design can do
A and B commit something while C lags. A dies, and B returns with an image from just before. B and C then agree perfectly. Only a third party that heard
of the write *before it was acknowledged* could tell, and that would put another round trip on every commit's way. So the choice is how small a rollback may go unseen.

## Options
All but the last were ruled out by reasoning, and not built.

| Option | Against |
|---|---|
| Trust two disks, and make new queues if frames turn out to be lost | A node with an old disk votes. Behind a stalled site, the source has released that WAL |
| A seal that a clean stop leaves with a peer | Exact, but of no use after a crash or a power cut |
| A counter in shared memory, which outlives the process and not the disk | Of no use after a reboot, or in a container |
| ZooKeeper's epoch on the source | Blind to a rollback within one epoch, which lasts for weeks, and to the bookies. Readers would wait for the source |
| Wait for all servers that are in sync, and record that set outside | Exact, but each commit waits for the slowest of three disks |
| **Each server counts heartbeats on its disk, and the copies witness the count** | A rollback of less than one heartbeat passes |

## How it works
`DiskHeartbeats` decides, and `WitnessedDisk` does the I/O. The count is synced, and then told, four times a second.

- A server counts only once it has caught up or is proven, so an old disk cannot make itself current.
- Each role has its own file, among its data. So one folder that is restored or emptied alone is noticed.
- A disk that is more than 15 s *ahead* of the witnesses proves nothing. Otherwise, after a replica had been down for a day, any image of that day would pass.
- The peers stay the first choice, since their proof is exact. The witnesses count only after ZooKeeper has waited 2 s for votes, or a bookie 1 s for one ledger.
- The witnesses keep the count in a sequence. A row would leave four versions a second behind each long report.

**What passes wrongly:** a disk that has lost only what came after its last witnessed heartbeat, or an image from the 15 s after the witnesses fell silent. It matters only if the
third node is dead and the second lacks those writes too. That is then the case of [two bad disks](old-disks.md#what-cannot-be-detected): capture finds the loss and
makes new queues, from WAL that the source keeps for up to 256 MB behind the gate. Until it has, the gate can be lower than what was published, so a replica
that *also* has an old disk could open too early.

## Replacing and stopping a node
Once a restart beside a dead node works, a replacement is two such restarts with a new file. Two more things were needed:

- A ZooKeeper server's id was its place in the file, so the others' ids changed when the new name sorted differently. It now follows from the name.
- A killed bookie stays registered for 20 s, and new ledgers were placed on it. In the first run all nodes were shown as safe to stop, one was killed, and capture waited for good. A
  node now counts as catching up for as long as a bookie is registered that its file lacks.

A running cluster now [changes its nodes](changing-nodes.md) with no restart.

A node that stopped gave up its roles and its ZooKeeper server in the same instant. The successors then lost their connection amid the takeover, and began again. Now it resigns first, and
waits until the status shows the gate moving under the others. A first limit of 2.5 s for that was too short on busy cores.

## Measured
Three nodes with all roles, TLS, 40 channels, two heads and four copies, each machine in a network namespace, on a shared host. A dead node is silent. One run each; none of about 9,600 reads was wrong.

| Fault | Transfers a second | Before | Worst lag | No answer |
|---|---|---|---|---|
| Power cut of all for 5 s, and one node stays off | 1,500 | Until it boots | 15.5 s | 15.4 s |
| A restart beside a dead node, before the fix below | 1,500 | The same | 27 s | 0.2 s |
| The same after it, twice, on four overloaded cores | 300 | | 21 s; 31 s | 0.4 s |

The goal of 15 s after the node is up was missed in one of those two. The scenario, whose dead node refuses connections, had hidden two delays that only a silent one causes:

- A starting bookie makes several ZooKeeper sessions, and each could wait 7 s for the dead machine. It was up 18 and 24 s after its node. They now begin with the server that
  has accepted the node's own session, and it took 10 s. A first fix in `PromptHostProvider` did nothing, since BookKeeper makes its first session without that.
- In the second run, frames were acknowledged again only about when the dead bookie's registration expired, 20 s after ZooKeeper had its quorum back. That was not traced. Nor was why the restarted bookie was still catching up 45 s after its start.

In the small scenario, on four busy cores, a rolling restart cost 6 and 13 s of lag before the present handover, and a replacement 29 s. Readers waited under 0.4 s.

## Details that the manual leaves out

### Two of three

A node that restarts beside a dead one goes on, and so do two nodes after a power cut of all. Each ZooKeeper server and bookie counts
four heartbeats a second on its disk, and stores the count on the copies of every site's first shard. A disk is current if it has the highest count that those copies have.

The cluster still waits for the third node if:
- a returning node has an old or empty disk;
- it reaches none of those copies, or they were stopped more than 15 s before it.

If the third is gone for good, start it with an empty data directory. A disk that has lost only its last quarter of a second passes for current.
Beside a dead node that counts as [two bad disks](old-disks.md#what-cannot-be-detected).
