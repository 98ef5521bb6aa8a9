# Going on after a lost slot

## The problem
After a dropped or invalidated slot, or a damaged publication, the only remedy was to run `destroy` and start again with an empty replica. That lost the grants and
the users' own objects, and left readers with "no such table" instead of an error to retry on.

## Options
Both were reasoned through; the second was built.

| Option | |
|---|---|
| Keep the queues, switch to a new slot, close every table and resync each through the queues | It reuses the barriers, which already keep grants. But when the slot is lost, some channels can hold parts above the gate whose other parts will never come, so every worker would have to learn to skip a range of LSNs. It cannot help when the queues or the only copy are lost too |
| **Repeat the initial sync, with new queues** | The old queues do not matter. The sync is parallel and resumable, and a shard's other copies are built from its first as usual. The roles have to restart, and loading a copy has to preserve users' own objects, which rebuilds did not do either |

## The choice
- **The request is stored as a row on the replica.** ZooKeeper is down when the nodes are, and may be what was lost. On the source, anyone could forge the request.
- **Removing the set-up record from ZooKeeper tells the roles to start again.** Every role already waits for that record when it starts, and `status` reports the initial sync as usual.
- **The routing of tables to channels is kept.** A head's tables are partitioned by it, and are recreated only when their columns change.
- **Nothing is emptied until the source has passed the checks.** Otherwise a request that was left waiting would empty the replica just as
  `promote --source-lost` started the nodes.
- A restored source can be at a lower LSN than the replica. The command then refuses, since the consistent LSN must not move backward.
- **Types that still match are kept, and views are replaced in place.** Loading a copy used to drop every view with `CASCADE` and every type in the
  database, including its users' own. A view is matched by its name, since the stored catalog does not describe a database whose load was interrupted.

## Wrong guesses
- That a head needs no attention, since a reloaded shard refuses the head's old LSN. But while the shard is being loaded it refuses the head's connections, and that error is not
  40001. So the heads are closed first.
- That it is enough for an initial sync to remove earlier attempts' objects from the source before it creates its own. A capture leader that was frozen during the sync woke up after its
  successor had finished, and installed a second set. Capture now looks for such leftovers every 10 s.

## Measured
200 tables of one row, with both servers and Tidemark on 3 cores, one run: the command took 6.2 s, of which 2.5 s were the sync.

With 300,000 rows and a writer, we had a slot invalidated by `max_slot_wal_keep_size`, then made three requests, with up to three `kill -9` during each sync. On
one server 249 reads were answered and 493 got 40001; on two shards, 83 and 786. None was wrong, went backward or got another error (one run each).

## Details that the manual leaves out

### Copying all tables again

```sh
tidemark resync --all      # asks first; --yes does not. --no-wait returns once it has been asked for
```

This command recovers from every stop in the table above except the last, from a dropped publication or event trigger, and from
lost queues. It replaces the slot and Tidemark's other objects on the source, empties the queues, and repeats the initial sync
into the existing databases.

| | |
|---|---|
| Readers | Get 40001, or on a server that has not been emptied yet its old state. A transaction that is still open 5 s after its server was emptied is ended |
| The consistent LSN | Never moves backward. If a restored source's WAL ends below the position of the replica or the queues, the command refuses, and says how to advance the source's WAL position. It cannot if [those were restored too](bugs/lsn-goes-back-when-everything-is-restored.md) |
| Which copies | All that Tidemark last ran with. To keep one, take it out of the file and start `run` again first |
| If the source is restored meanwhile | The first copies follow it. Another copy that holds what it has lost is [left as it is](bugs/a-restore-during-a-resync-overwrote-the-second-site.md), until the command is repeated |
| What stays | Grants, and your own tables, types, functions and views. A table or column is recognised by its name: one that was renamed while Tidemark could not follow counts as dropped and created, and a name that now belongs to another table or column loses its grants. Your own indexes on Tidemark's storage are made again, as after any resync, but not as unique ones, nor if they call a function of yours |
| If Tidemark is stopped | The command runs the nodes itself until it is done, if all of them are on this machine. Otherwise it returns at once, and the resync is done when they start |
| If anything is killed | The resync resumes when Tidemark runs again. The request is stored on the replica, so it does not have to be repeated |
| If the source is lost meanwhile | Each copy keeps its former state until the new one is published, and `tidemark promote --source-lost` goes back to that |
| What it needs | Room on each copy for its rows twice. The same source database, an answer from the first-listed copy of each shard, and no pause in force. If Tidemark is stopped and the slot is lost, only a command that waits learns of a pause; any other leaves its request for `resume`. Nothing is discarded unless the source passes the checks of a first start. Like a first start, it waits for the source's open transactions |

With `--json` it prints `done`, and the `lsn` of the new initial sync. If the data directory is lost, name the databases with
`--config FILE`.
