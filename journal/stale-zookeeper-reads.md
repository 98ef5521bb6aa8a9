# A ZooKeeper read can be stale, even after `sync`

## The problem
In the [fault test](promise-checks.md#what-it-found), the node that led capture was frozen for 6 s. A second after it woke, both other bookies denied having the
new capture's ledgers, and both sites stood still for eight minutes. They logged `LedgerFencedAndDeletedException` for ledgers that ZooKeeper still listed, so
their garbage collectors had removed frames that were already acknowledged.

The explanation that fits: the frozen node also led ZooKeeper, and the bookies' clients were waiting on it. A ZooKeeper leader answers `sync` without a quorum, so on waking
it served its old listing. `PausedNodesTest` freezes three such nodes in turn. Without the fix it ended in the same stall, with the same messages; with it, it passes.

## The decision
| Option | Verdict |
|---|---|
| `verifyMetadataOnGC` | It reads from the same server |
| A shorter session timeout for bookies | It narrows the window, and leaves it open |
| **Confirm by a ZooKeeper transaction that only checks a znode** | Chosen (`LedgerDeletionCheck`). A quorum has to log it, so a replaced leader cannot answer |

Two more reads that guard something irreversible became such transactions: a leader's confirmation of its term (`LeaderRecord.confirm`), and the listing of ledgers for a
bookie's repair (`QueueClient.catchUp`). Neither has a test that forces a stale answer, and the simulation's ZooKeeper never gives one.

## Wrong guesses, and what is left
- The first suspect was the new dropping of writes to a lagging bookie. The fix does not touch that, though it may be what exposed the bug: the frozen bookie used to get its copy on waking.
- Why the stall ended by itself, with correct rows, is not explained. It came 26 s after a node had restarted with an old disk.
- `ZooKeeperSession`'s reads [followed later](bugs/stale-zookeeper-read-let-the-gate-believe-a-deposed-capture.md). Only `LeaderRecord.read` still relies on `sync`.
