# Rebuilding a copy from the source

## The problem
A copy with no peer (a lone server, a shard's last copy, a site of another shape) that came back empty or too old was lost for good,
and held the queues. Starting all over would take the other shards and sites down with it.

## The choice
Choose cursors, *then* take a snapshot of the source at X through a temporary slot, load the shard's rows, and start its workers
with `applied = X`. They pass over every part up to X, as they already do for queues that were rebuilt.

| Question | First idea | What goes wrong | Chosen |
|---|---|---|---|
| Where do the cursors start? | At the oldest frame that the queue holds | It can lie inside a body that spans frames; capture may be about to trim it; and a full queue stays full | After the last whole body |
| What is its first consistent LSN? | X | X can be above the gate. Published there, it would break the proof that reaching the gate covers all that was ever shown | The gate. `collected = X` is a floor: a lone server is not opened below it, and a head does not move below it |
| Wait for the gate to reach X before starting? | Yes | With more than the cap between them, it never does | No |

**Open transactions.** Chunks before the cursors are gone. But making a slot waits for every transaction that is open, so all of
those end at or below X, and their parts are passed over. The generator does the same by naming no snapshot while a batch is open.

**Handovers.** A shard that skips to X never hands over the rows that changed key before X, and another shard may be waiting for one.
Rebuilding that one at a later LSN would only turn the debt around, for ever under load. So when a channel has waited some seconds for
a handover below a floor, and no peer is ahead, one copy of *every* shard is filled from a single snapshot. It is dear, but needs a
key update across shards, with an unchanged TOAST value, during the outage.

## What went wrong
At first the head went on publishing the lowest LSN of its shards while one of them could show nothing below X. No answer was wrong,
but `consistent_lsn()` named a state that could not be read. `RebuildTest` found it.

A shard's only copy that returned empty told readers, through the head, that there was no such table, until the gate had found it.
The head's connections now name an object that exists only with the tables, so they fail to open instead. An emptied *lone* server has
nothing left to refuse with: it says that the table does not exist until Tidemark has reached it.

A source whose schema can change needs the catalog at X, which only capture can tell, so capture has to read up to X after all. With
more than the cap between them, each try let go of one cap, and took a new snapshot that was further off still. An outside check saw that go
on for 100 s. In step and with shards it never ended, since the other shards waited for the lost one and kept the queues full. Now the frames
are let go as they come until capture has reached the source's present (`rebuild.RetentionPin`), and only then are the cursors chosen. The other
shards count their skew from there. Moving the cursors *after* the snapshot would save a wait, but a frame's mark does not tell whether its
chunks belong to a transaction that commits beyond X. A try still fails if more than the cap is written while the source makes the snapshot.

**Not rebuilt by itself:** a replica that is behind the slot while the queues are gone too. That is also what a clone of another
Tidemark's replica looks like, or a cluster that was started on the wrong folders, and a new copy would drop a slot that is in use.
Capture stops, and says to bring the folders back or to run `destroy`.

The options were reasoned about, not measured.
