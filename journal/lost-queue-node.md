# No frame waits for a lost queue node

## The problem
Two of three acknowledgements are enough, so losing a queue node should cost nothing. It cost up to 2.6 s on separate machines, and a
rolling restart 5 to 7 s. Each queue node is usually a coordination node too, and ZooKeeper needs seconds to get over a loss: an
election, a client's read timeout, and a random rest of up to 1 s before it reconnects. Whatever then waited for it, waited that long.

## What waited, and what it does now

| It used to | Now |
|---|---|
| A writer took no frames while its next ledger was being added to the chain | It writes to both, and a frame is durable when both have it. Either may then be the chain's last (`QueueWriter`) |
| A reader fetched the chain and opened the new ledger | The marks name the ledger (`QueueEnd`), and it asks the nodes directly, the next after 50 ms (`LedgerRead`) |
| A node that returned fenced all its ledgers, so every writer failed | It takes entries for those that coordination lists as open: no fence is sent before that changes (`LedgerRepair`) |
| Ledgers made while a node was away had two copies, and needed both | They name the absent node, which counts from the moment that it is back (`LedgerPlacementPolicy`) |
| A node opened its port seconds before it served, so a rolling restart had two down | It opens it last (`EmbeddedBookie`) |
| BookKeeper's client rested a whole session's length, 4 s, before it repeated a request to ZooKeeper | 50 to 200 ms |

The option that we had before was to put changes of ledger off for six seconds after a node fell silent. That missed the changes that
were under way, and those that a return forced. It is gone. `ReturningNodeTest` swaps one queue node for another with coordination
paused throughout.

Coordination is still needed when a ledger fails outright (two nodes lost, or one that says its disk is full), by a reader that is
more than a ledger behind, and by a new capture attempt.

## A stalled queue's memory
The frames of a channel that is cut off stayed on the heap, up to 160 MB for all channels, and the collector answers that much live data
by taking the whole heap. Tracking native memory showed the rest: up to 148 MB of socket buffers, and 140 MB that had been freed
but was kept by the C library. Now a channel that others overtake parks its frames in a nameless file (`UnsentFrames`), capture stops at
64 MB in memory, and the JVM trims the native heap. Such a channel also sends again, to a new ledger, within a second, where it waited
out a timeout of 5 s. If all queues stall, nothing is parked or sent again: the disk may be the cause, or load.

## Measured
On 4 cores of a machine with a load average of 150 to 220, one run each.

| `scenario failover --size small --seed 1 --variant queue-` | `kill` | `pause` | `cut` | `rolling` | `old-disk` | `empty-disk` |
|---|---|---|---|---|---|---|
| Worst lag (goal 0.5 s) | 0.30 | 0.37 | 0.24 | **0.51** | 0.43 | **0.62** |

Earlier runs of `rolling` with the same design gave 0.4 to 2.0 s; one of the worst shared its cores with a test run, and another, of 1.9 s, was not explained.

In `scenario stall --variant queue --size full --rate 5000 --stretch 10`, capture stayed at 449 to 454 MB resident from the 90th second of
the stall to the 300th, and took 638 MB while catching up. That run was stopped before its last comparison. Neither it nor
`throttle disk` has been repeated at the bank's load.
