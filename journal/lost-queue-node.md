# No frame waits for a lost queue node

## The problem
A frame needs acknowledgements from two of three bookies (BookKeeper servers, the `queue` role), so losing one bookie should cost nothing. Yet it caused up to 2.6 s of lag on separate machines, and a
rolling restart caused 5 to 7 s. A bookie's node usually runs a ZooKeeper server too, and ZooKeeper needs seconds to recover from a loss: an
election, a client's read timeout, and a random delay of up to 1 s before the client reconnects. Any step that needed ZooKeeper meanwhile was delayed by that long.

## What waited, and what it does now

| Before | Now |
|---|---|
| A writer accepted no frames while its next ledger was being added to the channel's chain of ledgers | It writes to both ledgers, and a frame is durable when both have it. Either ledger may then end up as the chain's last (`QueueWriter`) |
| A reader fetched the chain from ZooKeeper and opened the new ledger | The watermark reports name the ledger (`QueueEnd`). The reader asks a bookie directly, and the next bookie after 50 ms (`LedgerRead`) |
| A bookie that came back fenced all its ledgers, so every writer failed | It accepts entries for the ledgers that ZooKeeper lists as open. That is safe because no client fences a ledger before changing its state there (`LedgerRepair`) |
| Ledgers created while a bookie was down were stored on two bookies, and needed both | They also list the absent bookie, whose acknowledgements count as soon as it is back (`LedgerPlacementPolicy`) |
| A bookie opened its port seconds before it could serve, so a rolling restart had two bookies down at once | It opens the port last (`EmbeddedBookie`) |
| BookKeeper's client waited for a whole session timeout, 4 s, before it retried a request to ZooKeeper | It waits 50 to 200 ms |

Our earlier approach was to postpone ledger rollovers for six seconds after a bookie stopped responding. That did not cover rollovers that
were already under way, or those that a returning bookie forced, and it has been removed. `ReturningNodeTest` swaps one bookie for another with ZooKeeper
paused throughout.

ZooKeeper is still needed when a ledger fails outright (two bookies are lost, or one reports a full disk), when a reader is
more than one ledger behind, and when capture starts or restarts.

## A stalled queue's memory
When a channel was cut off from its queue, its frames stayed on the heap, up to 160 MB for all channels. With that much live data, the garbage collector
grows the heap to its maximum. Native memory tracking explained the rest of the process's size: up to 148 MB of socket buffers, and 140 MB that had been freed
but was kept by the C library. Now a channel that falls behind the others spills its frames to an unlinked file (`UnsentFrames`), capture stops reading at
64 MB in memory, and the JVM trims the native heap. Such a channel also resends its frames to a new ledger within a second, where it used to wait
for a timeout of 5 s. If all queues stall, nothing is spilled or resent, because the cause may be the disk, or overload.

## Measured
On 4 cores of a machine with a load average of 150 to 220, one run each.

| `scenario failover --size small --seed 1 --variant queue-` | `kill` | `pause` | `cut` | `rolling` | `old-disk` | `empty-disk` |
|---|---|---|---|---|---|---|
| Worst lag (goal 0.5 s) | 0.30 | 0.37 | 0.24 | **0.51** | 0.43 | **0.62** |

Earlier runs of `rolling` with the same design gave 0.4 to 2.0 s. One of the worst shared its cores with a test run; another, of 1.9 s, was not explained.

In `scenario stall --variant queue --size full --rate 5000 --stretch 10`, capture stayed at 449 to 454 MB resident from the 90th second of
the stall to the 300th, and took 638 MB while catching up. That run was stopped before its last comparison. Neither it nor
`throttle disk` has been repeated at the bank's load.
