# How channels agree on what is safe to show

## The problem
Once a transaction is split into parts on 40 channels, no channel knows whether the other parts have arrived. Several
production replicators face the same question, so we read their documentation, source and bug trackers first. None of
them was run for this entry: figures and defaults below are their authors', as published up to mid-2026.

## What others do
They all take a minimum over channels. They differ in what the minimum protects.

| System | The minimum is over | What a live reader sees |
|---|---|---|
| IBM Db2 Q Replication, synchronized apply [1] | The newest commit, or heartbeat, that each queue holds durably. Nothing above it is applied | IBM offers it for disaster recovery only. We infer that a reader can meet half a transaction |
| TiCDC [2] | What each table has received ("resolved") and, separately, what it has applied ("checkpoint") | Eventual consistency, except at a *syncpoint*, which is at least 30 s from the last and needs a TiDB target |
| YugabyteDB xCluster, transactional [3] | What each tablet has applied. Rows land at once, with their commit times | Whole transactions, read as of that "safe time", typically 1-2 s back |
| CockroachDB physical replication [4] | The resolved time of each key span, stored together with the spans' positions | Whole transactions, read from history, generally tens of seconds back |
| Aurora's storage [5] | The complete prefix of the log; each record points to its predecessor, so a gap shows | Replicas apply up to the last atomic boundary in the prefix |
| FoundationDB [6] | The durable version of each log; every log is sent every version, empty if need be | Not a replicator, but an idle log is no special case there |
| Flink [7] | The watermarks of the inputs, less those that have been silent for a while | A throttled input was taken for an idle one, and records were dropped |

A PostgreSQL subscription needs no watermark, since it applies one stream. Several subscriptions share no watermark:
with four, [60 of 71 reads](experiments/peers/RESULTS.md) of the bank's accounts did not balance.

## What we chose
1. **Two minimums.** The *gate*, the lowest watermark of durably queued changes, says that every transaction below it can be
   applied in full. The *consistent LSN*, the lowest durably applied position, says that it has been.
2. **Readers get a mechanism of their own:** row versions, read as of the consistent LSN
   ([the replica's layout](replica-layout.md)). The other ways in the field are to stop all workers for a snapshot, which
   lasts only as long as one connection in PostgreSQL, or to apply each transaction whole, which is the single stream
   that is too slow.
3. **A heartbeat is a frame in the channel's own queue**, chained to the one before. It is a statement about the
   source's WAL. The passing of time never moves a watermark, and a silent channel is never left out of the minimum.
4. **Watermarks are pushed when they change, not polled.** The systems above that show whole transactions lag by a second or more, and their
   timers (1 s for YugabyteDB's safe time, 10 s for saving CockroachDB's frontier) account for much of it.
5. **The replica fences workers**, by a compare-and-set of the position in the transaction that writes the rows. A
   lease alone has let two writers through in TiCDC [8].
6. **Status names the channel that holds the minimum.** "Stuck, and nothing says why" recurs in the trackers [9].

## Wrong guesses and gaps
- The scheme that we started from has only the gate, and at first sight that is enough. TiCDC has the same gate and
  still shows torn transactions, because channels commit at different moments. That is where choices 1 and 2 come from.
- We found no public description of an in-step mode for a replicator. The nearest thing is Flink's watermark alignment,
  whose bugs serve as warnings: catch-up capped by the announcement interval, and a hang [10].
- IBM's US patents 9,858,305 and 9,875,266 describe applying up to the lowest received watermark. We have not checked their
  legal status.

## Sources
1. IBM Db2 10.1 documentation, Q Replication, multiple consistency groups (topic `iiyrqmcgoverview`); the two patents.
2. <https://github.com/pingcap/docs>: `ticdc/ticdc-classic-architecture.md`, `ticdc/ticdc-upstream-downstream-check.md`.
3. <https://github.com/yugabyte/yugabyte-db>: `docs/content/stable/architecture/docdb-replication/async-replication.md`.
4. <https://github.com/cockroachdb/cockroach>: `pkg/crosscluster/physical/stream_ingestion_frontier_processor.go`, and
   the manual's overview of physical cluster replication (25.4).
5. Verbitski and others, "Amazon Aurora: Design Considerations for High Throughput Cloud-Native Relational Databases",
   SIGMOD 2017, section 4.
6. <https://github.com/apple/foundationdb>: `documentation/sphinx/source/ha-write-path.rst`.
7. Apache Flink, FLIP-471.
8. <https://github.com/pingcap/ticdc/issues/1882>.
9. <https://github.com/yugabyte/yugabyte-db/issues/16366>, <https://github.com/yugabyte/yugabyte-db/issues/28846>.
10. <https://issues.apache.org/jira/browse/FLINK-37399>, <https://issues.apache.org/jira/browse/FLINK-35157>.
