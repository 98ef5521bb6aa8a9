# Going on after a lost slot

## The problem
After a dropped or invalidated slot, or a damaged publication, the only advice was `destroy` and an empty replica. That lost the grants and
the users' own objects, and left readers with "no such table" instead of an error to retry on.

## Options
Both were reasoned through; the second was built.

| Option | |
|---|---|
| Keep the queues, jump to a new slot, close every table and copy each through the queues | It reuses the barriers, which already keep grants. But when the slot is lost, some channels can hold parts above the gate whose other parts will never come, so every worker would have to learn to skip a range of LSNs. It cannot help when the queues or the only copy are lost too |
| **A first copy over again, with new queues** | The old queues do not matter. The copy is parallel and resumable, and the other copies are built from the first as usual. It needs the roles to start again, and the filling of a copy to keep what users have made, which a rebuild lacked too |

## The choice
- **The request is a row on the replica.** ZooKeeper is down when the nodes are, and may be what was lost. On the source, anyone could forge it.
- **Removing the set-up from ZooKeeper is the signal.** Every role already waits for one at its start, and the status of a first copy comes for free.
- **The plan is kept.** A head's tables are partitioned by it, and are only made anew when their columns change.
- **Nothing is emptied until the source has passed the checks.** Otherwise a request that was left waiting would empty the replica just as
  `promote --source-lost` started the nodes.
- A restored source can stand below the replica. The command refuses then, since the consistent LSN must not move backward.
- **Types that still fit are kept, and views are replaced in place.** Filling a copy used to drop every view with `CASCADE` and every type in the
  database, also those of its users. A view is matched by its name, since the stored catalog does not describe a database whose filling was interrupted.

## Wrong guesses
- That a head needs no attention, since a new shard refuses its old LSN. While the shard is filled it refuses the head's connections, which is not
  40001. So the heads are closed first.
- That removing earlier attempts' objects before making one's own is enough. A capture leader that was frozen during the copy woke up after its
  successor had finished, and installed a second set. Capture now looks for such leftovers every 10 s.

## Measured
200 tables of one row, with both servers and Tidemark on 3 cores, one run: the command took 6.2 s, of which 2.5 s were the copy.

With 300,000 rows and a writer: a slot invalidated by `max_slot_wal_keep_size`, then three requests, and up to three `kill -9` during each copy. On
one server 249 reads were answered and 493 got 40001; on two shards, 83 and 786. None was wrong, went backward or got another error (one run each).
