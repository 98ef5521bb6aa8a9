# How the status finds what the replica is waiting for

## The problem
A stalled replicator has many symptoms and one cause. A lock on one row stops a channel; that stops the consistent LSN, fills the
queues, throttles capture, and makes the source retain WAL. Listing all five leaves the operator to do the reasoning, and
naming the most visible, "throttled", sends them to the wrong machine. The opposite failure is worse: a lag of zero, because the
component that would have measured the lag is the one that has stopped.

## Options
| | For | Against |
|---|---|---|
| Each stage reports its own health | Simple | A stage that hangs reports nothing, and one that is starved looks as bad as one that is stuck |
| Write a probe row on the source, and time it through every channel | End to end | Writes on the source, and a commit for each channel; says *that* it is late, not why |
| **Compare LSNs at the gate** | The gate has them all anyway, and a stage that hangs shows as an LSN that does not move | Needs one LSN from outside: the end of the source's WAL |

Only the last was built.

## The choice
A transaction passes five LSNs on its way, each at or below the one before. A channel's *resolved LSN* is the point up to which it has nothing left to apply.

```
the source's end  ≥  read by capture  ≥  the gate  ≥  lowest resolved LSN  ≥  the consistent LSN
                source               queue        apply                   replica
```

A stage is to blame if it has received something that it has not passed on. `BottleneckFinder` looks from the right, and stops at
the first gap that has made no progress for 0.8 s, since the stages further left may only be backed up behind it. In the two stages that
have channels, it names the channel with the lowest LSN. If everything moves but the lag is over 2 s, it names the stage that has held its oldest WAL the longest.

The *explanation* comes from the component closest to the problem, and is gathered only once something is slow. When an apply connection has spent 300 ms on one batch,
Tidemark calls `pg_blocking_pids` for it. A queue's writer reports how long its oldest frame has gone unacknowledged. These details travel in messages that
are sent anyway. Nothing is counted for each transaction: throughput is derived from how fast the LSNs move.

**Lag** (`LagEstimator`) is the smaller of two upper bounds: the age of the last published commit, which is accurate under load, and the time
since the replica was last fully caught up, which is accurate when the source is idle.

**In SQL** the status is one row in an unlogged table, which the gate writes each second. The view trusts the row only while it is recent by the
replica's own clock and the session that wrote it still exists. So a `kill -9` of the gate shows at once, and a `SIGSTOP` after 5 s.

## What was wrong before, and on the way
- **"Caught up" meant having everything that capture had read.** With the walsender stopped, that is always true, so the status showed no
  lag and no reason. The gate now asks the source where its WAL ends, once a second, on a connection of its own; that also
  gives the amount of retained WAL while capture is down. `MonitoringTest.silenceIsNeverAGreenLight` stops the walsender, the source and Tidemark in turn.
- **The end of the WAL cannot always be sent.** PostgreSQL's WAL writer flushes whole pages, which can leave half a record at the end until
  something else is flushed. When the WAL ends on a page boundary, the gate therefore takes the end to be up to 1 MB earlier, [for a moment](bugs/lag-fell-to-zero-while-the-replica-stood-still.md).
- **The default explanation was a guess.** "It is applying a large transaction" was shown for the first second of an ordinary lock wait, before Tidemark had
  asked who held the lock, and again after a restart of the replica. The status now says "still applying", and later offers the guess with "perhaps".
- **With 1,000 channels, a lock on a whole table is reported late:** after 4 s in one run on a busy machine, where a row lock with 40 channels took under 2. Each
  of hundreds of channels first times out on the lock after 250 ms, which is before Tidemark asks who holds it.
- **"Building the indexes" was shown for 8 s** after the initial sync had ended, while capture opened 1,000 queues. A progress message has to be cleared as well as set.

## What it costs
An idle `tidemark run`, 30 s of each thread's CPU time from `/proc`, one run each on a shared machine:

| | 40 channels | 1,000 channels |
|---|---|---|
| All threads that serve the status, with no one asking | 7.8 ms a second | 7.6 ms a second |
| Their sessions on the source and the replica | 0.9 ms a second | 1.2 ms a second |
| `/status`: median of 21, and size | 18 ms, 7 kB | 23 ms, 145 kB |
| `/metrics` | 18 ms, 16 kB | 25 ms, 151 kB |

The list of channels is written to the replica at no more than 16 kB a second, which is why the first row does not grow with the number of channels.

## The log under faults
We ran seven nodes and 1,000 channels under a light load. While healthy for 20 s, the nodes logged nothing. Then came faults of 8 to 25 s each: a table was
locked, and the replica, two bookies, the apply nodes, capture, the gate and the source were killed and brought back. No node
logged more than four lines during any of these faults. The logs said too little: nothing recorded that the replica had fallen behind, or that it
had recovered. `LagEpisodeLog` now logs both.

## Two more green lights
A black-box fault test found two more cases in which the status looked healthy and was not. In both, a guess had been reported as a measurement.
- The generator could not be asked where its WAL ends, so 300 ms without a commit counted as an idle source. A capture that has restarted
  and is still connecting looks the same, so the lag began again from zero. Now every kind of source is asked (`WalPositionProbe`), and the guess is gone.
  The cost is that a gate which cannot reach an idle source reports a lag that does not exist, and says why.
- A new gate counted the lag from its own start until it had better information, which could take long while replication was paused. It now reports no lag figure until it has a real one.

A later test set the source's clock an hour ahead for 8 s. Tidemark never lets commit times decrease, so for an hour every commit appeared to be new, and a backlog of 55 s
that was being applied showed as 120 ms. The gate now remembers when it saw each end of the WAL, and the lag is at least the age of the first one that the replica has not reached.

## Commit times do not say where WAL has waited
The gaps between the five LSNs were once measured in commit time, and the rest of the lag was attributed to the source. Two cases showed that to be wrong.
A burst of commits that is a minute old, all read and queued, spans only a few seconds of commit time, so most of the lag was attributed to the source: "its commits
arrive late". And after a long wait for the decoder, a queue was blamed for any gap at all between capture and the gate, even one that had opened a millisecond earlier.

Each stage now has a `StageDelay`: how long, by the gate's own clock, the stage has held the oldest WAL that it received. A stage is not blamed for under 0.4 s.
With 4,000 transactions queued behind a replica that was made slow, 751 of 769 status answers said that the source's commits arrive late. After the change, 740 of 762 named apply,
and the rest were from the restart and the first reading (one run each). We did not reproduce the false blame of the queues; `PipelineDelaysTest` covers its pattern.
We also considered following the oldest unpublished commit through the stages, but after a downtime that blames the source for as long as the backlog lasts.

## Two loose figures
- **The LSN went down between two status answers.** The test asked several nodes in turn, and each reused its last report for 200 ms. A report is now shared only by
  requests that arrived before the gate was asked. A new gate still shows the LSN that a server with an old disk holds, with `readable` false.
- **The status showed 131 MB queued, against a cap of 16.** The figure was the distance from the replica's read positions to the ends of the queues. After a restore from an old disk or during a rebuild, those positions lie in frames that were
  trimmed long ago. Capture now reports how much it has trimmed. With an old disk and a cap of 2 MB, the status showed up to 30.7 MB before the change, and 0.5 MB after it.

The cause of the lower LSN was found by reading the code, and was not reproduced.

## Details that the manual leaves out

### `tidemark status`

```
Consistent at 0/859147F, 18 s behind.
Waiting for channel 20 (public.accounts): blocked by a lock held by pid 11203 (maintenance, user postgres).

Source  at 0/B4D9CF8, retains 37 MB of WAL for Tidemark (no limit)
Gate    at 0/B4D2230
Queues  hold 1116 kB of 16 GB

channel     lag      queued  watermark  resolved   node    tables           problem
     20    18 s      987 kB  0/B4D2230  0/859147F  apply1  public.accounts  blocked by a lock …
     38  186 ms  8993 bytes  0/B4D2230  0/B49D830  apply1  public.postings
…

node      host       state  roles                channels
apply1    127.0.0.1  up     apply                      20
…
```

`resolved` is the LSN up to which the channel has nothing left to apply.

`--watch [SECONDS]` repeats the status; into a file or a pipe it writes one line each time. `--all` lists more than the worst ten.
Where there is a spare gate, the leader proves for each answer that it still leads: ZooKeeper, or every spare, must confirm its term after the
request came. So a gate that is cut off or was frozen never shows an older LSN than its successor has. One that gets no proof in 1.5 s does not answer.

If no gate answers, the replica and the source are asked instead: you get the consistent LSN, an upper bound of the lag and the
retained WAL, and exit code 1.

| State | |
|---|---|
| `following` | The consistent LSN keeps up, and readers get answers from every table. The only healthy state |
| `degraded` | It keeps up, but some table is closed |
| `behind` | It moves, but is over 2 s late. The stage that takes longest is named |
| `waiting` | It has stood still for 0.8 s although there is work to do, or a component that it needs is unavailable |
| `copying` | The initial sync, or the rebuild of a copy that readers need, is under way |
| `paused`, `promoted` | By `tidemark pause`, and `tidemark promote` |
| `down` | No gate answers |

| Cause | Some reasons |
|---|---|
| `source` | It refuses connections or does not answer; its WAL has yet to be read; a transaction cannot be replicated; its grants, views and routines cannot be read, as when they are too large for the heap |
| `capture` | No capture node reports to the gate; it cannot take the queues over; it decodes more slowly than the source writes, or than the other captures read |
| `queue` | A channel's queue has acknowledged no frame, or no heartbeat; a disk is full; capture is throttled |
| `apply` | A channel is blocked by a lock held by this pid; a schema change; a large transaction; an error; no apply node |
| `replica` | A copy or the head is unreachable, slow to commit, or not yet open after a restart; a lock on the head, held by this pid; a reader's query fails or hangs |
| `closed_table` | The site waits until the named tables are whole |
| `sync`, `pause`, `promoted`, `down` | As the states above |

**Readable** is what a reader got. Every 0.4 s the gate queries the open server as a reader would, and through a head it reaches every shard.
A reader who waits for a lock on one table counts as a query that fails, and so does a user's exclusive lock that a reader would wait for.
Every 2 s it also connects anew, to the server and to one shard. A server that is only full still counts as readable.
A site is readable once that has been answered, and until such queries have failed or hung for 2 s.

**Lag** is the age of the last commit that readers see, but no more than the time since readers last had everything that the
source had. So an idle source shows no lag, and one that is frozen or is not sending does. The age compares the gate's clock with
the source's. Even if those clocks disagree, the lag is at least the time, by the gate's own clock, since the source was seen to
have WAL that readers still lack. Only the source itself can confirm that it is idle: while the gate cannot query it, the lag
grows. If the source's flushed WAL stays in the middle of a record, the gate commits an empty transaction there to learn where it ends.
A newly started gate that knows neither figure, or has a lag below 2 s but no answer from the source yet, reports `null`, and `/readyz` returns 503.

The reported consistent LSN is `null` until a server has proved that it holds everything that was published, so a server that
returns with an old disk does not make it fall. An older LSN can be reported only by a gate that has been replaced without knowing
it, to a caller that cannot reach the new gate. How lag and the reason are found.

#### Closed tables

A table that Tidemark cannot keep up to date is *closed* until it has been resynced. By default a site waits for it. If the site
publishes past it, the table and its parents raise SQLSTATE 40001, and the consistent LSN promises nothing about them. The status gives the last LSN at which
every table was whole, and names each closed table, with the reason and the fix. So do `/readyz`, the metrics, `tidemark wait` and
`tidemark.closed_tables`.

| The closed table | A site that waits |
|---|---|
| Was whole, and needs a resync after DDL, has become unsupported, or has failed on a replica | Waits, until the table is open, dropped or excluded |
| Is new and came with rows that the WAL did not bring | Waits while the rows are copied |
| Cannot be replicated, or created on the replica, and is new or has been so from the first start | Goes on, and raises an alert. But it waits for a new partition of a table that was whole, for a table whose rows the replica rejects, and for one that the shards can create and the head cannot |
| Has joined through `include` or `exclude`, or was altered during the first sync | Goes on |
| Was whole, and `tidemark resync` was run for it | Goes on; a promotion would still have the table. If the resync fails, or the table is rewritten meanwhile, it waits from there |

A table can also refuse readers if a copy has made its schema change while the site is held below that commit, as by another shard. After
about 2 s it is listed too, with the cause `changed_ahead`. It needs no resync, and opens when the site gets there. So is a table that has opened above the LSN at which its site waits.

#### A site that waits

A site publishes no LSN at which it lacks a table that it waits for: it would rather be out of date than incomplete. With
`on-closed-table = "continue"` it publishes past every closed table. That is for a site that is only read, since a promotion there loses the table's later changes.

| When | The site |
|---|---|
| A commit closes a table | Stops just before that commit. Every table stays readable there, also across restarts. The queues keep the later frames; if their replication factor is 1, the source retains its WAL too |
| The table's new rows start to arrive, the queues are half full, or a copy that is ahead has to be rebuilt from this site | Applies what it has been sent, so that it holds up neither the resync nor other sites, but publishes nothing. Every table stays readable at the same LSN, with the names and columns that it had there. Old row versions and replaced storage pile up |
| The last table opens | Jumps forward. As after any schema change, the changed tables raise 40001 until every shard has got there |
| `promote --source-lost` meanwhile | Shows the choice between the last whole LSN and the later commits |

`verify` cannot read such a site at the source's LSN, and `pause` reports that it has not reached the pause.

Some tables do raise 40001 until that jump, although a promotion would still include them:

- all tables that have changed, once there are more than about 350 of them, or if one statement changes
  many tables at once, or if a new type takes a dropped table's name;
- a table on which the replica itself has failed.

A copy that has the site's published state is not rebuilt until the tables have opened, unless it is one of several shards and
the queues are still the same. A copy that is filled anew all the same, as by `resync --all`,
keeps its former state for a promotion.

A copy that is rebuilt during the wait may not have the state in which every table was whole. It then refuses readers until the
jump. So does a server that restarts if nothing proves that it has all that was published: the setting was turned on, or the data
directories were lost, during this wait; or the wait is for a table on which the replica has failed, and the gate has restarted too.

#### As JSON

`--json` prints one object on one line. Fields are only ever added, and what is not known is `null`. The wording of a `reason`, a
`problem` and the `summary` is for people and may change; scripts should go by `state` and `cause`.

| Field | |
|---|---|
| `state`, `summary` | As above; the answer in one line |
| `consistent_lsn`, `gate_lsn`, `lag_ms`, `lag_bytes` | Of the first site, as are the next three. `consistent_lsn` is `null` until it is proved; a gate that has not yet heard from capture gives `0/0` for `gate_lsn` |
| `waiting_for` | `null`, or `cause`, `channel` (`null` if all are held up), `tables`, `reason`, and `moving` |
| `closed_is_known` | `false` while no gate answers. `closed` is then as it was last reported, and other tables may refuse too |
| `closed` | `null` while every table is whole, but also for some seconds after a new gate takes over, until it has heard from the replica; `state` is not `following` then. Otherwise `count`, `awaited` (how many hold a site that waits), `unreplicated` (how many hold none, and need an operator), `whole_lsn` (`null` if there has been none), and the first 100 `tables`: `name`, `cause`, `reason`, `fix`, `since_lsn`, `since`, `awaited` |
| `channels` | In order: `channel`, `tables`, `watermark_lsn`, `resolved_lsn`, `lag_ms`, `queued_bytes`, `node`, `problem` |
| `source` | `lsn`, `read_lsn`, `retained_bytes`, `limit_bytes` (`max_slot_wal_keep_size`), `problem`, and `refused` while capture refuses its WAL as restored, forked or lost |
| `queues`, `throttled` | `bytes` and `cap_bytes`; why capture has stopped reading |
| `decoding` | Which decoder is at work: `decoder` (`physical` or `logical`), `reason`, `fallbacks`, `last_fallback`, `audited_transactions`, `mismatch`, `fell_back`, `proven_release` |
| `protection` | What the keepers cover; null without any |
| `copying` | `step`, `rows`, `percent`, `rows_per_second`, `seconds_left` |
| `warnings` | A slot at risk, tables that are being resynced, a spare head, a spare copy or ZooKeeper that does not answer |
| `concerns` | Other problems that the fields below show, as text: throttling, other sites, nodes, copies, channels |
| `nodes`, `capture` | `name`, `host`, `roles`, `up`, `leads`, `channels`, `problem`, and `safe_to_stop`, which says whether the others could carry on with all its roles; the node that last led capture |
| `sites` | `name`, `state`, `summary`, `consistent_lsn`, `gate_lsn` (how far it may apply), `lag_ms`, `waiting_for`, `closed`, `readable`, `head`, and `layout` with its `layout`, `reason` and the way to the `other` |
| `copies` | `name`, `state`, `consistent_lsn`, `lag_ms`, `read`, `problem` |

### In SQL

On the replica, and on each head, for members of `pg_monitor`. Each site's views describe that site, and answer also while it
refuses other reads. A head gets them once the initial sync is complete. A spare head is not `readable`, and so never `following`.

```sql
SELECT state, lag, summary FROM tidemark.status;
SELECT a.* FROM tidemark.status, pg_stat_activity a WHERE wait_reason ~ ('pid ' || a.pid || '\M');
```

| View | Columns |
|---|---|
| `tidemark.status` | One row: `state`, `summary`, `readable`, `consistent_lsn`, `gate_lsn`, `source_lsn`, `lag`, `lag_bytes`, `wait_cause`, `wait_channel`, `wait_tables`, `wait_reason`, `throttled`, `queued_bytes`, `retained_bytes`, `retained_limit_bytes`, `warnings`, `closed_tables`, `whole_lsn`, `reported_at` |
| `tidemark.closed_tables` | `name`, `cause`, `reason`, `fix`, `since_lsn`, `since`, `reported_at` |
| `tidemark.channels` | Worst first: `channel`, `lag`, `queued_bytes`, `watermark_lsn`, `resolved_lsn`, `node`, `tables`, `problem`, `reported_at` |
| `tidemark.nodes`, `tidemark.sites`, `tidemark.copies` | As in JSON |

The gate writes the status to the replica once a second. It writes a list of 1,000 channels about every ten seconds, and also when
the channel being waited for changes. When the gate's session ends, or its last write is 5 s old, `state` is `down`, `lag` goes on
growing, `tidemark.closed_tables` keeps its last contents and gains a row with no `name` and the `cause` `unknown`, and the other views are empty. An old snapshot sees an old status, so
query these views outside long transactions.
