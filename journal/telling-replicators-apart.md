# Telling replicators apart

## The problem
`PauseAndWaitTest` once stopped its replicator, ran `resume`, and got an answer. `run` picked five free ports at random in 24000-32000, the lab
took blocks in 20000-31999, and neither knew of the other's claims. A command trusted whatever answered at the port in `run.json`. So `status` could show
another replicator's LSN, and `pause` could pause it. `promote` and `resync --all` also restarted a stopped `run` on its last ports, and failed if they were taken.

## What identifies a replicator
These were reasoned through; nothing was measured.

| Option | Why not |
|---|---|
| The set-up's id | It lies in ZooKeeper and on the replica, and `status` has to work while those are away. There is none before the first start |
| A random id in the data directory | A cluster's commands run on machines that have only the cluster file |
| A name in the cluster file | With a default it protects no one, and a copied file has the same name |
| A hash of the configuration | It changes when a copy is added, which nodes learn one restart at a time |
| **The addresses of the copies and heads; one in common is enough** | Chosen. A database belongs to one replicator. The source would not do: several may share it |

Every connection to a node opens with hashes of those addresses, in the same packet as its first request, so the check costs no round trip. The node ignores requests whose hashes belong to another replicator.

## Ports
`run` and the lab now claim blocks in the same way (`PortBlock`): by listening on the block's lowest port for as long as the process lives. So no Tidemark
process can pick another's port between the choice and the bind, or while its ZooKeeper or bookie restarts. A command that runs a stopped `run` claims a new block.

## What is left
ZooKeeper's and BookKeeper's own protocols carry no such identity. With TLS, each cluster has its own certificate authority. Without TLS, `PeerAddressCheck` catches two cluster
files with the same ports when the second cluster starts, but not another replicator that takes a single stopped node's ports while the other nodes keep running.

## Details that the manual leaves out

### Nodes and their cluster

A node listens on its `port` and the next four, for other nodes and for commands. Capture and gate nodes connect to the source and all
databases of the replica, apply nodes to the copies, and `coordination` and `queue` nodes to those of the first shard. Keepers connect to the source too. The replica may just as well be one server: write `replica = "URI"` and no `[sites]`.

Nodes and commands identify their cluster by its replica: a node refuses a caller unless the caller's configuration file names at
least one of the node's own copies or heads, written the same way. So a command never gets its answer from another Tidemark that
has taken the port. ZooKeeper and the bookies tell clusters apart only by TLS; without TLS, a node refuses to start while another
Tidemark answers at the address of one of its peers. To change the address of *every* database at once, stop all nodes first.
A site's only head then opens once you have confirmed that none answers at its old address; the status says how.
