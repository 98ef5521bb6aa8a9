# Who vouches for queues that have restarted

A server that restarts opens once it has all that may have been published. If the gate has restarted too, that bound comes from the queues.
Three bookies were trusted for it, since each catches up from the others. [A restore of all three](bugs/a-restored-cluster-opened-its-restored-replica.md) showed that this proves only that they agree.

| Option | Outcome |
|---|---|
| Tell a restore by inodes or clocks | An image of a disk keeps both. Not built |
| Never report a floor below the slot while the source answers | Leaves the case with the source down. Not built |
| The source's notes vouch in every cluster, as they did for one node | Chosen. It deletes eight branches |
| Also pass a proved floor from one capture node to the next, in memory | Not built; see below |

The first plan had the last row, so that a failover would not need the source. But a floor says only what was published before it was proved. If the bookies are restored beside a spare capture
that stays up, its floor vouches for queues that have gone back since. It would have to follow every watermark.

Little is lost without it. A copy that has not restarted gives a bound, and so does a gate that has seen the site serve. So the source is needed only if the site's server, the gate and capture have all changed.
For that case an operator can vouch. The statement has a random number that only the gate's present term knows, so no disk can bring the word back.

## Details that the manual leaves out

### A server that restarts

A server that has restarted may have an old disk, so it refuses readers with 40001 until something that has not restarted vouches for it.
The same holds for a spare head that takes over, and for a database that was restored from a dump or cloned with `TEMPLATE`, and for a single server
whose database was renamed, or had its owner, privileges or connection limit changed, while no gate was connected. Tidemark
neither feeds nor promotes a copy until its restore has finished. **It never opens a head that comes from a dump or from `pg_upgrade`:** give that an empty database, and make your own objects and grants again.
Tidemark does fill a database that it finds empty, so stop it before you create one to restore into.
Restore a dump that creates its database, as that of `pg_dumpall` does, as a superuser of the dumped server. For that, `\drds` shows each a `default_transaction_read_only` which only a restore heeds.
Any other role, and a dump of a replica with `plain-role` or from before the upgrade, needs `PGOPTIONS='-c default_transaction_read_only=off'`.
Your materialized views of replicated tables are filled only by a restore in one transaction; otherwise refresh them once the server is open.
A database that it has filled refuses a dump's rows. If a restore with `--clean` cannot drop one of Tidemark's tables, or leaves a newer one, the database stays closed: put an empty one in its place.
Tables that a restore leaves empty are resynced, or left out by a promotion that comes first.
If you restored a whole dump and saw no error, they really were empty. To keep them, run `REFRESH MATERIALIZED VIEW tidemark_data.restore_has_finished` on the copy before Tidemark starts.

A server first gets the source's latest roles and settings, and all definitions of its LSN.

| What is still running | The server opens when it has |
|---|---|
| A gate that had seen it serve; for a head, any gate and all copies of one shard | What was published. No backlog has to be applied |
| Neither, but a new gate, ZooKeeper, and a capture that has reached the source | All that was queued by then; see below |
| No gate. The site has one head, an apply node that names the site, and all copies of one shard | What those copies have applied. The node publishes that on the head, through copies that have not restarted |
| No gate. The site is a single server, and all apply nodes that name it saw it serve after they had lost the gate | The LSN that they saw |

The queues do not vouch by themselves, since all of their disks may have been restored together. The source's notes vouch for them,
each time that capture starts or moves. The server then needs what capture had read, and a few seconds of WAL more; during a pause, only the LSN of the pause.
If the queues were rebuilt, it needs all that the source had at that time.

While the source is down or cannot be followed, the status gives a statement by which you confirm that no node's data directory was restored. The server then
needs what the queues hold. Your word lasts until the gate next changes.

Otherwise it stays closed until a gate is back, or you promote it. So at a disaster-recovery site, give the apply nodes a `site`,
run them on other machines than a single server, and use one head. A single server with such nodes publishes and opens only while one of them is connected to the gate.
Stop such a node before you take it out of the file.
