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
