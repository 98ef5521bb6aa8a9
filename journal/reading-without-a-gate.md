# A head answers without a gate

## The problem
With two heads, the active one held a lease of 3 s. When all gates were down or cut off from the heads, readers were refused although the site had everything.
The lease exists for one case: a head that is cut off *together with its copies* cannot be fenced, and must stop before another opens.

## Options
Only the last was built.

| Option | Against |
|---|---|
| A lease without end | When a head and one of its copies die together, the spare could never open |
| Any node renews the lease, after asking the copies | Reads still stop when all nodes are down, as in an upgrade |
| A procedure on the head that outlives its client, and renews | It blocks `DROP DATABASE` and a smart shutdown. A new head would have to wait 3 s from its first fence |
| The reader asks all copies of one shard | It would outlast a lost copy. But a copy that is added to the file meanwhile breaks the overlap with those that a new head fences |
| **Once the lease has ended, the reader asks all copies** | One connection to each copy for each transaction, and no answer if one is down |

No head answers except through a copy that has its epoch. So if all copies still have this head's, after the snapshot was taken, no other has answered. That needs no clock.

## Details that were not obvious
- A copy trusts the fence on its disk 3.3 s after a restart, since any lease is over by then. That is no good here, so `fresh_fence` is null until a gate has set it.
- A new head fixed its recovery target once the old lease was over. A deposed gate could now publish more on the old head after that. So it also waits for one copy to be fenced.
- `postgres_fdw` keeps one remote snapshot for a transaction. Under `READ COMMITTED` a later statement would rely on an old answer, so that level is refused.
- The connections have their own foreign servers, with `keep_connections` off. Otherwise each pooled session would keep a second connection to its copy for good.
