# The physical decoder and the walsender take turns inside one stream

## The problem
The physical decoder may give up at any commit, and the walsender must then go on. Both have to start reading at the slot's
`restart_lsn`, which can lie many seconds back. Everything that protects capture from a restored or forked source is built on one
logical stream that holds the slot.

## Decisions
The alternatives were weighed, not built.

**A handover stays below `Source.Stream`.** Ending the capture attempt would have been simpler, but that fences every queue again and
repeats the divergence check. Instead `StreamSplice` rolls back the large transactions that were being streamed, and drops the commits
that the next decoder repeats. Capture would drop repeats by itself, but `WalRereader` would miscount them and report a restored source.

**Every stream begins with the walsender.** It takes the slot from an old leader, and proves that the slot is not ahead. The physical
decoder catches up on its own thread meanwhile, so a refusal or an early doubt costs capture nothing. The price is a walsender that
starts and is soon closed again.

**A lost connection is never a handover.** It ends the attempt, as it always has. A new leader ends the old leader's physical
connection, and if that caused a handover, the old leader would take the slot back. Connections that are opened in the middle of a
stream are followed by a query on an older one, since a server restored with its memory has the same start time.

**An old leader is harmless, not fenced.** No one holds the slot between two advances, so a paused leader can still advance it once.
It advances only to an LSN that was durable in the queues, and a new leader never starts below that.

**`destroy` finds the reader by its `application_name`** in `pg_stat_replication`, since the slot is mostly inactive.

**The audit chooses its sample first.** A peek starts at the slot's confirmed LSN, but by the time the slot may be advanced to some
LSN, the transactions after it have long been passed on. So capture records digests from some LSN on, the slot is held there, and
the source returns digests too. Each advance and each peek rereads the WAL from `restart_lsn`, so their pauses are 15 and 50 times
their own duration.

## What went wrong
The first policy had only a back-off in time. With a doubt at the end of a large transaction, the physical decoder took over again
while the new walsender was still rereading, streamed the transaction once more, and gave up at the same commit. A long run reset the
back-off, so this could go on for ever. Now the walsender must deliver past all that the physical decoder had read, and a run
without progress does not reset the pause. `HandoverSimulationTest` does not catch the old policy, since chance ends the loop there;
`HandoverPolicyTest` states the rule.

## What events cost
`tidemark bench --source postgres --source-network namespace --size 0.1 --channels 8` gave the load, on 7 or 11 cores of a busy machine. A
separate client inserted a row every 10 ms, polled the replica for it, and ran each event three times on a table of 100 rows. The
worst lag of each is in [the table](../docs/decoding.md#what-events-cost).

- At 5,000 and 10,000 tx/s, none of the four everyday events caused a handover or more than 344 ms of lag. Much of that is the
  barrier on the replica, which logical decoding pays too.
- An earlier run at 3,000 tx/s, on four cores that it saturated, had 600 ms for its first new partition, and at most 440 ms for the other eleven events.
- A handover cost 0.4 to 0.7 s on 18, where `pg_log_standby_snapshot()` keeps `restart_lsn` close, and 1 to 2 s on 15 at twice the load.
- The runs on 18 also had one peak outside these events, of 1.8 s with physical decoding and 1.0 s with logical. It was not traced; the
  client's start, which creates three tables, is the likely cause.
- Not measured: the bank's full load, thousands of tables (all layouts are read again each time), and events during the batch.
