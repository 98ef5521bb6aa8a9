# Reading from a keeper

**Problem.** With three keepers the source sent its WAL six times: to the keepers, twice to capture, and to the spare. A capture that started again fetched everything from the slot's `restart_lsn`, though a keeper on its node had that.

## What the second reading proves, and why it stays

The aim was three streams. There are four, since [the second reading](bugs/a-revert-spliced-the-physical-stream.md) still goes to the source. A source that is reverted with its memory can go on in a keeper's connection with another history, as it can in capture's or a standby's.
Only a request that is made after the WAL was flushed shows that.

| In its place | Why not |
|---|---|
| Compare two keepers | Both have received the lost commit, and both are spliced at the same byte |
| Take a keeper's confirmation, or a question that is answered, as proof | It proves nothing if it arrives after the revert |
| Read only a sample again | The splice can lie anywhere in a stretch, and a walsender cannot be asked for less than all that follows an LSN |
| Read again only after a silence | It would bring [the walsender's open bug](bugs/a-revert-can-splice-the-replication-stream.md) to this decoder. Some hypervisors restore a machine in milliseconds |

So the rule is that **the leader uses no byte from a keeper that has not been compared with the source's once.** That also covers a keeper's disk and memory.

## Where each part of the WAL comes from

| The WAL | From | Why |
|---|---|---|
| Up to the commit at which the new stream begins, if this keeper's copy was compared before (`CheckedWal`) | The keeper's files | That is the half minute back to `restart_lsn`, and all of an open transaction |
| The rest that was flushed before the decoder began | The source | Read from the keeper, it would have to be fetched for the comparison anyway, and in small rounds |
| All that follows | The keeper's memory | It is given before the keeper's sync, so the disk adds no lag. A walsender sends only what the source has flushed |

The spare follows the same rule without the first row. It compares nothing, as before: it stays behind the leader, whose attempt ends at a revert.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A keeper that is behind | The decoder asks the source for its flush LSN ten times a second, and leaves a keeper that lacks what the last answer had | Under `ANY 2` the source goes on without this keeper, so its silence says nothing |
| The decoder's connection | It stays, idle | Commands know by its name that the slot is being read, and a new leader ends the old one by it. It can also stream at once |
| A keeper that is fenced, starts over or follows another run | A reader belongs to one of the keeper's streams, from one run of the source, and fails with it | A timeline needs no rule of its own: a keeper has cut its WAL off at the fork before it streams |
| WAL that the keeper holds for capture | None. It keeps all from `restart_lsn` anyway | A frozen reader would fill the disk |
| Slots and feedback | Unchanged | |

## What went wrong
The decoder first replaced its connection at each return to the keeper, because a walsender leaks a file with each stream. A planned promotion closes the source to new connections, so a return just then ended the decoder, and the promotion stalled.
`KeeperTest` met that by chance. The connection is now replaced after eight streams, and a refusal only keeps the decoder with the source.

A keeper that reconnects compares its last WAL first, and the message that ends this can bring new WAL too. That went to the files and not to the ring, so all that followed lay at the wrong LSN. The decoder found wrong checksums and handed over, again and again.
Every test passed, since the walsender is right too. It showed in a log while a planted fault was being traced. The ring now checks each LSN, and the test allows no handover.

## Evidence

`ReadingFromKeepersTest` hangs the keeper's disk, has a decoder read an open transaction of 14 MB from the files, and splices the keeper's stream while capture is killed before its second reading. With the backlog taken from the keeper, one of two runs published the lost row.
By hand, three like nodes under load had a keeper's walsender ended twelve times, and the database closed. No decoder handed over, four walsenders streamed afterwards, and `verify` found no difference.
What the two streams fewer save the source, and the lag, have not been measured.

## Details that the manual leaves out

### A keeper's disk

`kept-wal` in the data directory has the WAL from the logical slot's `restart_lsn` on, and readings of the catalogs, without which it could not be decoded. A keeper takes a new reading
when the slot has moved by 64 MB, with at most 2% of a core of the source. An open transaction, or a capture that is behind, makes the folder grow. Protect it.

| Event | The keeper |
|---|---|
| It reaches `keep-wal-cap`, or the disk has less than twice `queue.reserve` free | Drops its oldest WAL and goes on confirming, so that a long transaction can still commit. The source is unprotected until the slot has passed the gap |
| It returns with an old or empty disk | Confirms nothing until it has caught up. A promotion counts it only then, or if [the replica shows its disk to be current](two-of-three.md). A disk that has lost only its last 0.25 s passes for current |
| It is gone for good | Leaves nothing on the source, since its slot is temporary |

### Capture on a keeper's node

The physical decoder and a warm spare take the WAL from their own node's keeper, as it arrives. So the source streams to the keepers, and once more for the second reading, which checks what capture has taken.
Their own connections stay, in the state `startup`. A capture node without a queue reads from the source.

| Event | The decoder |
|---|---|
| The keeper is 0.1 to 0.2 s behind, has lost its connection, or is fenced | Streams from the source, and returns once the keeper is well, after a pause of 1 to 16 s. The log says so |
| It starts again | Takes from the keeper what it had read from there before, and from the source what is new to it |

### When the source changes

| Event | The keepers |
|---|---|
| A restart or a crash | Go on, once the source has shown the same last 64 kB of WAL. Capture waits until a majority has compared |
| A failover | Follow the new timeline. Give the standby the same `synchronous_standby_names` beforehand. WAL that it lacked is saved as raw bytes in `kept-wal/cut-off-LSN` until the next such loss, and is not applied |
| A restore, the former primary again, or another server | Stop confirming, and capture stops too, since they may have the only copy of acknowledged commits. They keep those, however far the source runs on. `promote --source-lost` saves them, and `resync --all` gives them up |
| It no longer has the WAL at a keeper's end | That keeper starts over if Tidemark's slot has passed its end. Otherwise it cannot rule out a restore, and stops as for one |
| A switchover | Follow it. The command refuses while either server's list names a keeper, since a replica's commits would hang. Clear the list, switch over, and set the value that `status` then gives on the new source |
