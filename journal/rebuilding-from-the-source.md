# Rebuilding a copy from the source

## The problem
Some copies have no peer to be rebuilt from: a single-server replica, a shard's last copy, or a site with a different layout of shards. If one came back empty or too old, it was lost permanently,
and the queues kept retaining frames for it. Starting the whole replicator again would take the other shards and sites down too.

## The choice
First choose the copy's *cursors*, its read positions in the queues. *Then* take a snapshot of the source at some LSN X through a temporary slot, load the shard's rows, and start its workers
with `applied = X`. They skip every part up to X, as they already do after the queues have been rebuilt.

| Question | First idea | What goes wrong | Chosen |
|---|---|---|---|
| Where do the cursors start? | At the oldest frame that the queue holds | That frame can lie in the middle of a payload that spans frames; capture may be about to trim it; and a full queue stays full | After the last complete payload |
| What is the copy's first consistent LSN? | X | X can be above the gate. Publishing X would break the rule that a server which has reached the gate has all that readers were ever shown | The gate. `collected = X` is a floor: a single-server replica refuses readers below it, and a head does not publish an LSN below it |
| Wait for the gate to reach X before starting? | Yes | If more than the queues' cap lies between them, the gate never gets there | No |

**Open transactions.** The copy never sees chunks that lie before its cursors. But creating a slot waits for every open transaction, so all of
those end at or below X, and their parts are skipped. The generator imitates this by offering no snapshot while a batch is open.

**Rows that move between shards.** A shard that skips to X never hands over the rows whose key changed before X, and another shard may be waiting for one of them.
Rebuilding the waiting shard at a later LSN would only reverse the problem, and under load that would repeat for ever. So when a channel has waited some seconds for
such a row from below another shard's floor, and no peer is ahead, one copy of *every* shard is loaded from a single snapshot. That is expensive, but it happens only after a
key update across shards, with an unchanged TOAST value, during the outage. [Later](bugs/shards-rebuild-each-other-in-turn.md), trimmed frames came to count too.

## What went wrong
At first the head went on publishing the lowest LSN of its shards while one of them could show nothing below X. No answer was wrong,
but `consistent_lsn()` named a state that could not be read. `RebuildTest` found it.

When a shard's only copy came back empty, readers of the head were told that there was no such table, until the gate noticed.
The head's connections now name an object that exists only together with the tables, so the connection fails instead. An emptied *single-server* replica has
nothing left that could raise the right error: it says that the table does not exist until Tidemark has connected to it.

If the source's schema can change, the rebuild needs the catalog at X. Only capture can supply that, so capture has to read up to X after all. When
more than the queues' cap lay between them, each try discarded one cap's worth of frames, and took a new snapshot that was further ahead still. A black-box fault test saw that go
on for 100 s. In in-step mode with shards it never ended, since the other shards waited for the lost one and kept the queues full. Now the rebuild retains no frames
until capture has reached the current end of the source's WAL (`RetentionPin`), and only then are the cursors chosen. The other
shards count their skew from there. Moving the cursors *after* taking the snapshot would save a wait, but a frame's watermark does not tell whether its
chunks belong to a transaction that commits after X. A try still fails if more than the cap is written while the source creates the snapshot.

## A rebuild that waited for itself
A black-box fault test emptied both copies of shard 1, with `queue.cap = 8MB` and in-step mode. The cluster never recovered, and a healthy
second site stood still with it. The records showed a copy of shard 0 that "needs frames that have been trimmed" and yet held the queues.
That was the first guess, and only the second half:

1. Both copies of shard 0 had stopped at one LSN, over a minute before they lacked a frame. The workload changes the keys of rows with TOASTed values,
   so we infer that they waited for a row from shard 1. The rebuild of shard 1 waited for capture, capture for room in the queues, and the queues for shard 0.
   A missed row was recognized only below a floor, and the floor rises only when the rebuild is over. A test of just this hangs on the old code.
2. After `give-up`, shard 0 was abandoned for the second site, and its frames were trimmed. Its two copies then took turns to be rebuilt. The one whose
   turn it was not held the queues at its old position, and each failed rebuild restarted its `give-up` clock.

| Option | What goes wrong |
|---|---|
| Do not restart the clock after a failed rebuild | Ends the second half after a minute. With one site, the first half stays |
| Let capture exceed the cap during a rebuild | The queues have no bound |
| **Decide retention and rebuilds together, from one report of every copy** | Chosen: `core.gate.RecoveryPolicy`, which lists its four rules |

As a pure function it can be tested with every copy healthy, gone, empty, trimmed or waiting, in seven layouts, always at the cap (`RecoveryPolicyTest`).
That found a further cycle in the first version: two sharded sites lose the same shard, the second waits for the first as its peer, and
its other shard, in step, keeps the queues full. So a rebuild now lifts the in-step limit at every site that waits for one.
The model is written by hand, and leaves out large transactions, closed tables and a change of gate.

## Limits
**One case is not rebuilt automatically:** a replica that is behind the slot while the queues are gone too. A clone of another
Tidemark's replica looks the same, and so does a cluster that was started on the wrong data directories. In those cases a new initial sync would drop a slot that is in use.
So capture stops, and tells the operator to restore the directories or to run `destroy`. [Later](bugs/old-replica-and-empty-node-needed-an-operator.md), queues that are not replicated became an exception, and so did [WAL that capture itself has released](bugs/two-bad-disks-lose-frames-behind-a-stalled-site.md).

The options were reasoned about, not measured.

## A peer whose schema keeps changing
A build from a peer locks the peer's tables, since a snapshot hides no DDL. The fault test found that it never ended if it took longer than the gap
between two schema changes: 139 tables, a DDL statement about every second, and a build of 10 s. Each change waited 5 s, terminated the build, and the build began again at once.
After four minutes the copy was still empty, and the live site two minutes behind.

| Option | Verdict |
|---|---|
| Let the schema change wait for the build | The site stands still for as long as the build takes, which can be hours |
| Close the changed table on the new copy only | Reopening it is a resync, which closes it on every copy; and the build would need a lock for each table that it can give up alone |
| **Release the peer once the rows are read; after giving way twice, build from the source** | Chosen. That way already copes with DDL. It costs the source one read of the shard, and the site two waits of `apply.evict-after` |

If the build from the source fails, it is [tried again for a minute](bugs/a-failed-build-from-the-source-led-back-to-the-peer.md) before the peer is.
The tables are still created while the peer is locked. Creating them first would shorten the window, but not remove it.

## Details that the manual leaves out

### First starts and rebuilds

A ZooKeeper server or bookie that restarts does not trust its own disk until it has caught up from both others, or the copies vouch for it.
So the first start needs all three servers. A ZooKeeper server whose log fails its checksum sets its files aside, and counts as empty.
If all are empty, the queues are made anew from the source, and a bookie that starts waits until they are.

| Setting | Default | Meaning |
|---|---|---|
| `sites.NAME.heads`, `.shards` | | Every site has the same number of shards, or one. The number cannot change later |
| `sites.NAME.replica` | | A site that is one server. A `replica` at the top of the file is such a site, named `replica` |
| `nodes.NAME.site` | any site without nodes of its own | This apply node works for that site only |
| `apply.give-up` | `60s` | If a copy is unreachable or stuck this long, while another copy of its shard is healthy, the queues stop keeping frames for it. A rebuild ends if one of its servers is silent this long, and at least 10 s; or if it makes no progress that long, and holds up another copy or site at the queues' cap |
| `apply.retention` | `10s` | How long shards keep old rows for readers' open snapshots |

Channel *c* lives on shard *c* mod *shards*. So an entry in `[plan]` is one channel, or a multiple of *shards* channels of
which the *i*-th is on shard *i* mod *shards*.

At the first start, one copy of each shard (the first listed) is loaded from the source and the others are built from it. A copy
that returns empty, or so old that its frames have been trimmed, is rebuilt from a peer in the same way, under load. While its
rows are being read, a schema change on the peer waits for `apply.evict-after` and then ends the build; after the second time, the
copy is built from the source. A head holds no rows, and is installed again if it returns empty.

New queues begin at the first copies, and the others are built again: each once capture has accepted the source, and its peer has all that
it has published. If a first copy is lost together with the queues, all tables are copied again.

If a shard has no other copy left, after waiting 10 s for one that is unreachable, the copy is rebuilt from the source; so is a
single-server replica. That needs a free replication slot for a moment, and waits for the source's open transactions to end. Reads
that need the copy are refused until it has caught up. Until then it keeps the state that it had, and needs room for both.
The queues stop keeping frames for the last copy of a shard only when they
are at their cap, that copy has made no progress for `give-up`, and it holds up another site or a rebuild of its own shard.

A copy that cannot use the queues stops holding them at once: one that is empty, one whose frames have been trimmed, and one that waits
for a row from a shard that is to be rebuilt from the source. The last is rebuilt from the same snapshot as that shard, or
afterwards with one copy of every shard. So is a shard whose frames are trimmed before the site has caught up with the rebuild of another.
