# In-step mode is counted from the consistent LSN

## The problem
In-step mode keeps applied positions within a skew of the slowest. Done naively, that deadlocks when two commits are further apart
than the skew, as they are after the nightly batch, or crawls: a gap of 1 GB at a skew of 1 MB is a thousand rounds of commits.

## Options
- **Step all positions through the gap, a skew at a time.** Correct, and crawls.
- **Let the slowest channel jump.** Then it is ahead of the others by more than the skew, in the very rows that are to show it.
- **Move all positions in one statement.** The publisher would then take row locks against every worker.
- **Separate what a channel has applied from how far it has nothing to apply.** Chosen.

## The choice
A worker stores the last part that it applied, and its *reach*: one byte before its next part, or the gate. The consistent LSN is the
lowest reach, and a part may be applied if it lies within the skew of that. The slowest channel's next part is therefore always one
byte and no time away. A gap of any size is crossed in one publication, and the bound rests on a durable value, so it holds after
a crash of the replica too. `tidemark.progress` shows the later of a channel's last part and the consistent LSN.

The same holds in source time, with commit times made to only grow. The smallest skew in the log is one byte.

## What it costs
The consistent LSN may now fall *inside* a commit record. The state there is exact, but a source that is restarted from such an LSN
skips that transaction, since it goes by where a commit record starts. So the log is released only to marks (`WalReleasePolicy`), never to
the consistent LSN itself. The simulated source behaves like PostgreSQL here, to keep it so.

## After a crash of the replica
One run of `in-step --variant time` took 75 s to recover from a kill of the replica, where `log` took 15, and we suspected the skew in
time. Seven more kills at full size with the same seed say otherwise:

| Seconds until | | | | | | | |
|---|---|---|---|---|---|---|---|
| PostgreSQL takes connections | 8.7 | 11.6 | 13.9 | 15.8 | 16.6 | 23.7 | 23.9 |
| Lag is under 1 s | 11.3 | 15.6 | 17.6 | 19.4 | 20.6 | 29.0 | 29.4 |

Most of the time is PostgreSQL replaying its own log, 1 to 3 GB by where the kill falls between two checkpoints. Catching up adds about a
quarter. In the slow run, the first answer came after 74 s and the lag was gone 1.4 s later, so the workers did not crawl: that fits a
server, or a publisher, that was away for about a minute. Why is **not known**. Its logs were not kept, and neither these kills nor 60
at the small size did it again. The scenario now reports the two times apart.

## After a rebuild
An outside check saw 2 MB between the highest `applied_lsn` and the lowest `reach_lsn`, at a skew of 256 kB, in the last second of a rebuild.
No channel was ahead. All had been filled from one snapshot, but their stored reach stays under the gate, and `tidemark.progress` showed
that. It now shows the snapshot. Reading that code turned up a real gap: a lone server that came back with an old disk was applied to under
the limit from before, until the gate had asked it again. Now the limit is withdrawn while it is away. No test forces that race.

## The limit is each copy's own
Two reports had one cause: the limit was counted from the *site's* consistent LSN, and sent to all its copies.

- With one table locked on a copy that the head did not read, the site went on, and so did that copy's other channels. A skew of 2 s reached 12.7 s.
- A lone replica showed 1 MB against 256 kB for 3 s as it was given up. By reading the code: when a rebuild begins, the queues are held at the gate,
  and the site's limit was raised to there so that other shards could go on. The old workers of the copy itself ran on until they were
  told to stop, under that limit. We did not reproduce the timing; `SiteStateTest` shows the limit that they were given.

Now a copy's limit is counted from the lower of its own consistent LSN and the site's, and from zero while it is away or being built.
We did not make the site wait for its spares: a spare exists so that one slow copy does not stop the site. So the skew bounds the channels
within each copy, and the shards that the head reads, but not how far a spare may trail.

One race was left: a server returns with an old disk, and its workers connect before the gate has noticed that it was gone.
The workers now compare the limit with the server's own consistent LSN before they start. No test forces that race.
