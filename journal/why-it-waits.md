# How the status finds what the replica is waiting for

## The problem
A stalled replicator has many symptoms and one cause. A lock on one row stops a channel; that stops the consistent LSN, fills the
queues, throttles capture, and makes the source retain its log. Listing all five leaves the operator to do the reasoning, and
naming the loudest, "throttled", sends them to the wrong machine. The opposite failure is worse: a figure of zero, because the
part that would have measured the lag is the part that has stopped.

## Options
| | For | Against |
|---|---|---|
| Each stage reports its own health | Simple | A stage that hangs reports nothing, and one that is starved looks as bad as one that is stuck |
| Write a probe row on the source, and time it through every channel | End to end | Writes on the source, and a commit for each channel; says *that* it is late, not why |
| **Compare positions at the gate** | The gate has them all anyway, and silence is itself a position that does not move | Needs one position from outside: the end of the source's log |

Only the last was built.

## The choice
Five positions lie along the way of a transaction, each at or below the one before:

```
the source's end  ≥  read by capture  ≥  the gate  ≥  the lowest reach  ≥  the consistent LSN
                source               queue        apply                replica
```

A stage is to blame if it has been handed something that it has not passed on. `diagnosis.BottleneckFinder` looks from the right, and stops at
the first gap that has stood for 0.8 s, since whatever is further left may only be backed up behind it. In the two stages that
have channels, the lowest channel is the one. If everything moves but the lag is over 2 s, the stage that has held its oldest WAL the longest is named.

The *words* come from whoever was closest, and only once something is slow. A lane that has been at one batch for 300 ms has
`pg_blocking_pids` asked for it; a queue's writer says how long its oldest frame has gone unanswered. They travel in messages that
are sent anyway. Nothing is counted for each transaction: throughput is how fast the LSNs move.

**Lag** (`diagnosis.LagEstimator`) is the smaller of two upper bounds: the age of the last published commit, which is right under load, and the time
since the replica last had everything, which is right when the source is quiet.

**In SQL** the status is one unlogged row that the gate posts each second. The view believes it only while it is fresh by the
replica's own clock and the session that posted it exists, so `kill -9` shows at once and `SIGSTOP` after 5 s.

## What was wrong before, and on the way
- **"Everything" meant everything that capture had read.** With the walsender stopped, that is always true: the earlier rule gives no
  lag and no reason. So the gate now asks the source where its log ends, once a second, on a connection of its own; that also
  gives the retained log while capture is down. `MonitoringTest.silenceIsNeverAGreenLight` stops the walsender, the source and Tidemark in turn.
- **The end of the log is not always sendable.** PostgreSQL's log writer flushes whole pages, which can leave half a record there until
  something else is flushed. An end on a page boundary is therefore taken 1 MB short. This is from reading how it works; we did not provoke it.
- **The fallback was a guess.** "It is applying a large transaction" was shown for the first second of a plain lock, before the lane had
  asked who held it, and again after a restart of the replica. It now says "still applying", and later "perhaps".
- **A lock on a whole table is named late at 1,000 channels:** after 4 s in one run on a busy machine, where a row lock at 40 took under 2. Each
  of hundreds of channels first gives up on the lock after 250 ms, which is too soon to be asked about.
- **"Building the indexes" stayed for 8 s** after the first copy had ended, while capture opened 1,000 queues. A note needs an end as well as a beginning.

## What it costs
An idle `tidemark run`, 30 s of each thread's CPU time from `/proc`, one run each on a shared machine:

| | 40 channels | 1,000 channels |
|---|---|---|
| All threads that serve the status, with no one asking | 7.8 ms a second | 7.6 ms a second |
| Their sessions on the source and the replica | 0.9 ms a second | 1.2 ms a second |
| `/status`: median of 21, and size | 18 ms, 7 kB | 23 ms, 145 kB |
| `/metrics` | 18 ms, 16 kB | 25 ms, 151 kB |

The list of channels is posted to SQL at no more than 16 kB a second, which is why the first row does not grow.

## The log under faults
Seven nodes and 1,000 channels, under a light load. Healthy for 20 s, they wrote nothing. Then, for 8 to 25 s each: a table was
locked, and the replica, two queue nodes, the apply nodes, capture, the gate and the source were killed and brought back. No node
wrote more than four lines in any of these spells. What was missing was the opposite: nothing said that the replica had fallen behind, or that it
had recovered. `diagnosis.LagEpisodeLog` now does.

## Two more green lights
An independent check found them. Both came of taking a guess for a figure.
- The generator could not be asked where its log ends, so 300 ms without a commit counted as a quiet source. A capture that has come back
  and is still connecting looks the same, and the lag began again from zero. Now every source is asked (`WalPositionProbe`), and the guess is gone.
  The price: a gate that cannot reach a quiet source reports a lag that is not there, and says why.
- A new gate counted the lag from its own start until it knew better. During a pause that could last. It now gives no figure until it has one.

A later check set the source's clock an hour ahead for 8 s. Commit times only grow, so for an hour every commit had no age, and a backlog of 55 s
that moved showed as 120 ms. The gate now keeps the ends of the log that it has seen, and the lag is at least the age of the first one not reached.

## Commit times do not say where WAL has waited
The gaps between the positions were once measured in commit time, and what was left of the lag was put down to the source. Two reports showed that to be wrong.
A burst of commits that is a minute old, all read and queued, spans a few seconds of commit time, so most of the lag fell to the source: "its commits
arrive late". And a queue was blamed for any gap at all between capture and the gate, also one that had opened a millisecond ago, after a long wait for the decoder.

Each stage now has a `StageDelay`: for how long, by the gate's own clock, it has held the oldest WAL that it was handed. Under 0.4 s it is not blamed.
With 4,000 transactions queued behind a replica that was made slow, 751 of 769 answers said that the source's commits arrive late. Afterwards 740 of 762 named apply,
and the rest were from the restart and the first reading (one run each). The false blame of the queues was not reproduced; `PipelineDelaysTest` has its pattern.
We also considered following the oldest unpublished commit through the stages. After a downtime, that blames the source for as long as the backlog lasts.

## Two loose figures
- **A lower LSN in the next answer.** The check asked several nodes in turn, and each reused its last report for 200 ms. A report is now shared only by
  requests that arrived before the gate was asked. A new gate still shows what a server with an old disk holds, with `readable` false.
- **131 MB queued, against a cap of 16.** The figure was the queues' ends less the replica's cursors. After an old disk or during a rebuild, those cursors lie in frames that were
  trimmed long ago. Capture now reports how much it has trimmed. With an old disk and a cap of 2 MB, the status showed up to 30.7 MB before the change, and 0.5 MB after it.

The cause of the lower LSN was found by reading the code, and was not reproduced.
