# The queue is BookKeeper

## The problem
A channel's watermark may be announced only when its frame is on disk, and the gate is the lowest of 40 watermarks. So every
transaction waits for the slowest of 40 fsynced appends, and one stalled queue stalls the whole replica. We did not
want to write a replication protocol of our own, so we had to choose an existing replicated log.

## Options
[The trial](experiments/queue/RESULTS.md) appended a frame to each of 40 channels every 5 ms (one *tick*), at 120,000 rows a second,
with a replication factor of three. It timed each tick until all 40 frames were acknowledged and read back. Most figures are single runs;
medians repeated well, and p99 varied by a factor of two.

| | p50 / p99, one host | p50 / p99, three VMs | Worst lag with one server gone |
|---|---|---|---|
| **BookKeeper 4.18, a ledger per channel** | **2.5 / 47 ms** | **12 / 54 ms** | **65-234 ms** |
| Kafka 4.4, a partition per channel | 62 / 93 ms (tuned: 47 / 80) | 178 / 263 ms | |
| Kafka, 6 shared partitions | 12 / 34 ms | 42 / 74 ms | 1.6-5.0 s |
| Kafka, 3 shared partitions | 5.3 / 11 ms | 42 / 159 ms | |
| Kafka, a partition per channel, no fsync | 4.1 / 9.4 ms | 25 / 70 ms | |

With 400 channels and 10 ms ticks, the medians were 8.1 ms for BookKeeper and 1,292 ms for Kafka with fsync.

The designs explain the gap. A bookie writes all ledgers into one journal and syncs it once for all, while Kafka syncs
each partition in turn. BookKeeper goes on with any two of three answers; Kafka waits for every in-sync replica until a
timeout removes one.

## The choice
We chose BookKeeper, with a chain of ledgers for each channel. Each frame goes to three bookies and needs two acknowledgements; on a
single machine there is one embedded bookie. The ZooKeeper that BookKeeper needs also gives us leases and membership.

Kafka is fast only if it gives up fsync, so that one power cut could undo an announced watermark, or if channels share
partitions, so that a stalled channel has to re-read its neighbours' data. For someone who can accept a freeze of
seconds at each server failure it is the easier system to operate, and on three partitions it has the better tail latency.

The cost is that we build rollover, trimming and recovery of the ledger chains ourselves, and ship 107 MB of jars against Kafka's 43.

## What went wrong on the way
- With exactly three bookies and default settings, killing one made the writer fail. `delayEnsembleChange` fixes that, but
  creating a ledger with a replication factor of three still needs three live bookies.
- A reader that long-polls learns of an entry only from the next one, a tick late (6.1 ms against 2.5). Explicit
  confirmations, which looked like the cure, were slower still (29 ms). The writer has to tell the readers.
- A speculative read (asking a second bookie) after 20 ms worked with 40 channels, but made throughput collapse with 400, twice.
- ZooKeeper would not start after a power loss, because its first snapshot had never been synced.
- With a bookie down, the client logged 6.8 million lines in about 40 s.
- BookKeeper's p99 of about 50 ms was not explained. Rollover, trimming, fencing and catch-up reads were not in the trial.

## Details that the manual leaves out

### Beside an existing ZooKeeper and BookKeeper

With this section no node has the role `coordination` or `queue`, and the nodes keep nothing durable on their own disks.

```toml
[existing]
zookeeper = "zk1:2181,zk2:2181,zk3:2181/bank"                 # the state is kept in /bank/tidemark
bookkeeper = "zk+hierarchical://zk1:2181;zk2:2181/ledgers"    # the bookies' metadataServiceUri
ca = "bank-ca.pem"            # turns on TLS to both, and checks their host names
certificate = "tidemark.pem"  # with its PKCS #8 key, if they ask for one
```

Give each replicator a ZooKeeper path of its own. The path also identifies its BookKeeper ledgers, and it touches no others.
A file with another replica, or a restored backup of it, is refused that path, unless it has a data directory of that replicator or accepts `moved-replica`.
`check`, `node` and `destroy` refuse a path whose state belongs to none of the file's databases.
`tidemark destroy` removes both the path and the ledgers. Where an error's hint says to remove the data directories, remove those
two by hand, or just move to a new path. `queue.copies` is 3 unless you set it. The bookies must answer batch reads; 4.18 and
ZooKeeper 3.9 are what was tested. SASL and ACLs are not supported. Each start of capture reads the metadata of every ledger in
that BookKeeper, so avoid sharing one that has millions.

**You must then guard against the failures that Tidemark's embedded servers guard against,** or replication can stop until the queues are
rebuilt. So that they can be, the source retains its WAL until every site has applied it, as with a replication factor of 1.

| Never | Instead |
|---|---|
| Start a bookie from an old disk or a snapshot. It can make a recovery drop acknowledged frames, unnoticed | Decommission it, and add it again empty |
| Start a ZooKeeper member from an old or empty disk while another is down or behind | Wait until the others are a healthy quorum |
| Turn off `journalSyncData` or `journalWriteData` | |
| Let a bookie's disk fill to the last byte. [It can lose what it has acknowledged](full-disks.md), as can, rarely, one that is starved of processor time | Keep room, and treat one that filled as an old disk |
| Leave a lost bookie's ledgers under-replicated | Run BookKeeper's auto-recovery, with a spare bookie. A ledger that was created while too few bookies were known keeps a replication factor of 2 until it is trimmed |
