# In-step mode is counted from the consistent LSN

## The problem
In-step mode keeps every channel's applied position within a set distance, the *skew*, of the slowest channel's. A naive version deadlocks when two commits are further apart
than the skew, as they are after the nightly batch, or it is very slow: crossing a gap of 1 GB at a skew of 1 MB takes a thousand rounds of commits.

## Options
- **Step all positions through the gap, a skew at a time.** Correct, but very slow.
- **Let the slowest channel jump the gap.** It is then ahead of the others by more than the skew, in the very progress rows that are meant to show that the bound holds.
- **Move all positions in one statement.** The publisher would then take row locks against every worker.
- **Separate what a channel has applied from how far it has nothing to apply.** Chosen.

## The choice
A worker stores the last part that it applied, and its *resolved LSN*: one byte before its next part, or the gate if it has none. The consistent LSN is the
lowest resolved LSN, and a part may be applied if it lies within the skew of that. The slowest channel's next part is therefore always one
byte and zero seconds ahead, so it is always allowed. A gap of any size is crossed in one publication. The bound is counted from a durable value, so it holds after
a crash of the replica too. `tidemark.progress` shows the later of a channel's last part and the consistent LSN.

The same holds for a skew in source time, for which commit times are adjusted so that they never decrease. The smallest skew in WAL is one byte.

## What it costs
The consistent LSN may now fall *inside* a commit record. The state there is exact, but a replication stream that is restarted from such an LSN
skips that transaction, since PostgreSQL goes by where a commit record starts. So the slot's flush LSN is confirmed only at watermarks (`WalReleasePolicy`), never at
the consistent LSN itself. The simulated source behaves like PostgreSQL here, so that the tests would catch a mistake.

## After a crash of the replica
One run of `in-step --variant time` took 75 s to recover from a kill of the replica, where `log` took 15, and we suspected the skew in
time. Seven more kills at full size with the same seed say otherwise:

| Seconds until | | | | | | | |
|---|---|---|---|---|---|---|---|
| PostgreSQL takes connections | 8.7 | 11.6 | 13.9 | 15.8 | 16.6 | 23.7 | 23.9 |
| Lag is under 1 s | 11.3 | 15.6 | 17.6 | 19.4 | 20.6 | 29.0 | 29.4 |

Most of the time goes to PostgreSQL's crash recovery, which replays 1 to 3 GB of WAL depending on where the kill falls between two checkpoints. Catching up adds about a
quarter. In the slow run, the first answer came after 74 s and the lag was gone 1.4 s later, so the workers were not slow. That suggests that the
server, or the publisher, was unavailable for about a minute. Why is **not known**. That run's logs were not kept, and neither these kills nor 60
at the small size reproduced it. The scenario now reports the two times separately.

## After a rebuild
A black-box fault test saw 2 MB between the highest `applied_lsn` and the lowest `resolved_lsn` (the resolved LSN), at a skew of 256 kB, in the last second of a rebuild.
No channel was really ahead. All had been loaded from one snapshot, but their stored resolved LSN stays below the gate, and `tidemark.progress` showed
that. It now shows the snapshot's LSN. Reading that code turned up a real defect: when a single-server replica came back with an old disk, the workers applied to it under
the earlier apply limit until the gate had queried it again. Now the limit is withdrawn while the server is unreachable. No test forces that race.

## The limit is each copy's own
Two failures had one cause: the apply limit was counted from the *site's* consistent LSN, and sent to all its copies.

- With one table locked on a copy that the head did not read, the site's LSN kept advancing, and so did that copy's other channels. With the skew set to 2 s, the spread reached 12.7 s.
- A single-server replica showed a spread of 1 MB, against a skew of 256 kB, for 3 s while it was being abandoned for a rebuild. From reading the code: when a rebuild begins, the queues are retained from the gate on,
  and the site's limit was raised to that point so that other shards could continue. The copy's own old workers kept running under that limit until they were
  told to stop. We did not reproduce the timing; `SiteStateTest` shows the limit that they were given.

Now a copy's limit is counted from the lower of its own consistent LSN and the site's, and from zero while the copy is unreachable or being built.
We did not make the site wait for its spare copies: a spare exists so that one slow copy does not stop the site. So the skew bounds the channels
within each copy, and the shards that the head reads, but not how far a spare may fall behind.

One race was left: a server returns with an old disk, and its workers connect before the gate has noticed that it was gone.
At first the workers compared the limit with the server's own consistent LSN before they started. The [simulation](simulation.md) showed that the gate can
raise it just afterwards. So they now cap it at the skew from that LSN until a gate has published on the server again (`MaxSkew.ceiling`).
