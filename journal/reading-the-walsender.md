# A walsender is read through a bounded window

## The problem
The first version drained a PostgreSQL backlog at 74,000 rows a second, and lost to one native subscription (94,000). No part of
Tidemark was busy, but the walsender was. `perf` showed 63% of its time in `send`, with one packet for each message.

## Options
We read one PostgreSQL 15 walsender and discarded the data, on a busy machine, in single runs of a few seconds. "Window" is the TCP receive window.

| Reader | k rows/s |
|---|---|
| Reads at once | 71-72 |
| Sleeps 0.5 ms between reads (our first guess) | 66 |
| The same, with binary values | 101 |
| Sleeps 5 ms | 119 |
| 32 kB window, emptied every 3 ms | 90 |
| 8 kB window, every 1 ms | 88 |
| 8 kB window, every 4 ms (chosen first) | 178 |
| 8 kB window, every 10 ms | 174-183 |
| 64 kB window, every 20 ms | 183 |
| 128 kB window, every 100 ms | 199 |

We had guessed that the cost lay in waking the reader, and that reading less often would be enough. In fact it lies in the packets. The sender's kernel combines messages only while
the window is *full*, so what counts is how much of each pause is left once the window has filled. A small window fills in
under a millisecond, which gives nearly all the gain for 2 ms of lag on average.

## The first choice, and why it was wrong
We first chose an 8 kB window, with a pause of 4 ms whenever the stream was busy. [The baseline](baseline.md) has it, in `c4e923e`. It passed every
test, but then a connection that had been held up by a full disk came back at 30 kB a second. `ss` showed why: the sender's segment
size had grown to 7,605 bytes, half the largest window that it had seen, while the window had settled at 6,084. When the window is
smaller than a segment, TCP sends only when its probe timer fires, five times a second. Java's API can fix neither number.

## The second, and why it was not enough
Next we tried a 128 kB buffer, which leaves room for two full segments, and a pause of 60 ms, but only while the walsender was more than 100 ms
behind. It drained a backlog 1.4 times as fast as one subscription. But the bank's 120,000 rows a second are more than a reader gets without pauses, so at that load
it would be pausing most of the time.

## The choice
The reader never empties the window. Each message carries the time at which it was sent, and on one machine the reader has the same clock. The reader pauses when it comes
within 7 ms of the sender, so the sender always has data waiting, and the window stays full. Below 4 MB a second it reads without pausing.

| Window, and how far behind | k rows/s | Share of the walsender's time in the kernel |
|---|---|---|
| 8 kB, read at once | 66 | 78% |
| 4 kB, 2 ms | 126 | 59% |
| 8 kB, 3 ms | 189 | 45% |
| 16 kB, 3 ms | 184 | 37% |
| 16 kB, 5 ms | 213 | 46% |
| 32 kB, 10 ms | 168 | 38% |
| 128 kB, 25 ms | 149 | 45% |

These are single runs of 2.5 s on a busy machine: from 8 kB on, the differences are noise. Under live load the WAL comes in bursts, and staying further
behind means fewer packets. At the bank's load, one run each, p99 lag was 1,183 ms with the first choice (and a costlier load), 83 ms with
16 kB and 4 ms, and 53 ms with 32 kB and 8 ms.

With 16 kB and 7 ms, three short runs at the bank's load had a p99 of 56, 126 and 220 ms, against 93, 164 and 358 for the baseline.

## A window that cannot stick
The connection could still get stuck: with bursts of 1.9 kB rows, the segment size came to 13,699 bytes and the window to 13,692, and each burst took 10 s.
At first we detected that, and reconnected with a wide window and 18 ms more lag. But the cause is the segment size, and a receiver can limit that
with `TCP_MAXSEG`. Java has no such option, so `SegmentLimit` sets it through the JDK's internals; where that fails, an ordinary socket is used.

| Window, segment | Of 32 connections with bursts of all sizes: stuck, waited for a probe | The walsender's µs a row, two runs side by side |
|---|---|---|
| 16 kB, unbounded | 6, 13 | 7.8, 7.2 |
| 16 kB, 5,000 | 0, 1 | 8.0, 7.5 |
| **12 kB, 4,000** | 0, 0 | 8.1, 7.1 |
| 8 kB, 2,500 | 0, 0 | 7.9, 7.5 |

Segments of Ethernet's size, 1,460 bytes, cost 40% more on a backlog. Emptying the window in one read, and not in the driver's reads of 8 kB, cost 2 to 5% more; we had expected a gain.

## Where the lag from PostgreSQL is
Each stage noted the age of the commits that passed it. In a good run at the bank's load, with a p99 of 40 ms:

| ms since the commit | Sent by the walsender | Frame flushed | Watermark advanced | Applied on all channels | Published |
|---|---|---|---|---|---|
| Median | 0.9 | 8.5 | 11.3 | 15.8 | 17.8 |
| p99 | 15.9 | 23.3 | 26.7 | 31.8 | 33.1 |

In the bad runs, all the extra lag is already there in the first column. **The walsender needs 0.82 to 1.0 cores here, depending on the host's other work.** So a tenth
more cost for each row turns 40 ms into a second, and after any short stall the walsender needs many times as long to catch up. Of the 5.0 µs that a row costs it on a backlog,
about 2 are spent even if the publication is empty, much of that in a `recv` for each WAL record.

| Tried at the bank's load; runs of 22 to 30 s on three machines | The busiest walsender's cores | Lag p50 | p99, ms |
|---|---|---|---|
| One walsender, 16 kB, 7 ms | 0.82, 0.91, 0.95 | 23, 28, 33 | 40, 148, 367 |
| 4 ms behind | 0.96 | 32 | 120 |
| A Unix socket, read at once | 0.99 | 105 | 733 |
| A Unix socket, read every 0.3 ms (the second on a disturbed host) | 0.90, 0.97 | 17, 2,976 | 65, 3,844 |
| Two walsenders: one for inserts, one for the rest | 0.74, 0.82 | 24, 26 | 85, 66 |

**Two walsenders were built, for the bank only, and rejected.** They give the steadiest lag, but they too miss 50 ms: in each run they stalled once or twice
for 50 to 75 ms, in one run 15 s apart. That is the interval at which a walsender writes its snapshot and its slot to disk, here a disk shared with everything else; we did not prove
that to be the cause. They take 60% more of the source's CPU, gain nothing where most changes are of one kind, and would need a second publication and a
second stream of every large transaction, kept in step with the first. [The patch](experiments/walsender) is kept.

Not built: binary values, which saved 7% on a backlog; and calling the decoder in SQL every few milliseconds, which costs half as much for each row but
starts each time at the slot's `restart_lsn`. A backlog is [read in that way](catching-up.md).

So **the goal of 50 ms is missed:** it was met in one trial, and in none of [the final runs](early-figures.md#lag), which had 74 to 673 ms.

## Across a network
At first the pacing applied only to a source on the same machine, and that hid how much the figures rested on it. With the source in a network namespace, p99 at the bank's load was
15,720, 17,056 and 13,926 ms. A trial that always paced had 183, 130 and 87 ms, and on another machine 212, 2,271 and 110. So `SourceNetworkPath` measures the round trip and the source's
clock, and sizes the window by the former. With that, and a limit of 1 ms on the round trip, p99 was 117, 442 and 278 ms.

Two virtual machines then turned out to be 1.0 to 1.2 ms apart, just beyond that limit. [A bare reader](experiments/walsender) on one of them took the bank's load from the other, in segments of
1,460 bytes. This is the p99 age of a commit on arrival, in ms, one run of 11 s each. The network goes through tunnels, and is slower than a real one.

| Round trip | No pacing | Window in kB / ms behind: p99 |
|---|---|---|
| 1 ms | 2,211, 2,516 | 12 / 7: **12,280**; 64 / 7: 77; 128 / 7: 48; 128 / 25: 116; 256 / 40: 56 |
| 4 ms | 2,581 | 128 / 15: 33; 200 / 7: 52; 200 / 19: 145; 400 / 7: **781**; 400 / 31: 34 |

We had guessed that a real network would combine the packets by itself. It does not, and pacing works there too, on two conditions: the window must cover the round trip, and the reader must stay
behind for as long as the window takes to fill. So the window now carries 50 MB/s or more, the reader stays behind by the window's size at 13 MB/s, and the limit is 20 ms. Where
`net.core.rmem_max` would cut the window down there is no pacing, since a socket cannot go back to sizing its own buffer. [The results](early-figures.md#physical-and-logical-decoding) are of the whole path.

**The reflection into the JDK stays.** Without `TCP_MAXSEG` the window has to be large enough not to stick. In a namespace, one run each, p99 was 74 ms as it is, 821 ms with 64 kB and 12 ms behind, and
299 ms with 128 kB and 25 ms. The walsender is at its limit there, so single runs prove little, but neither was as good.

## Details that the manual leaves out

### The second decoding

A source that is reverted to a snapshot with its memory could send a mix of two histories. So what a walsender sends is checked before it goes on.

| When | The check | Cost |
|---|---|---|
| Usually | The source decodes the WAL again, on the temporary slot `tidemark_..._second_PID`, and capture compares a digest of each transaction | A session and a slot. Up to four decodings a second, each with a few lines in the source's log. Commits wait up to 250 ms and one decoding, which rereads the WAL that the slot keeps |
| Fewer than two slots are free, or no connection | Capture warns, and replaces its walsender as often. Each passes on only what was flushed before it started | The same lag. Two of `max_wal_senders`, and the slot is inactive for a moment each time, so [a clean-up job can drop it](bugs/without-spare-slots-a-job-can-drop-the-slot-between-two-walsenders.md) |
| The slot keeps over 64 MB, as beside a large batch | A session polls the source, and only a silence of 0.5 s calls for one of the above | [A quicker revert is missed](bugs/a-revert-can-splice-the-replication-stream.md) |
| `track_commit_timestamp` is on | Each commit's time is compared as well | A round trip |

### Logical decoding across a network

A walsender sends each message as a packet of its own, and at the bank's load that alone takes more than its core. So above about 30,000 rows a second, capture
keeps the TCP window full, and the source's kernel combines the messages. That adds 7 ms of lag, or four round
trips if that is more. It is done up to a round trip of 20 ms, and needs `net.core.rmem_max` on capture's machine to be at least 50 kB for each millisecond.

### Traps in logical decoding

Ways in which clients of PostgreSQL's logical decoding are known to go wrong. `DecodingTraps` and the SQL scripts called *stories*
(`data/*.sql`) are run by `AnyDataTest`: from 15 to 18 and from 18 to 15, on one server and on shards, with transactions spilled
and staged.

| Trap | What Tidemark does | Test |
|---|---|---|
| Restarting at a commit's LSN replays it | Uses the *end* of the commit record everywhere | `theLastCommitIsNotRepeatedAfterARestart` |
| Rows share LSNs, and their LSNs go backward | A position is a commit LSN and an ordinal | `rowsArriveInTheOrderOfCommitsWhateverTheirOwnLsns` |
| A keepalive's LSN may lie before a commit that follows | Takes it only between transactions, and only forward | `theLsnMovesWithoutRowsAndSkipsNoOpenTransaction` |
| Transactions without published rows are not sent | Moves by keepalives, never by the source's write position | the same |
| A paused reader is cut off after `wal_sender_timeout` | Goes on answering while throttled | `aThrottledReaderOutlastsTheWalsendersTimeout` |
| A savepoint's rollback is taken for the transaction's | A walsender sends no rows that were rolled back. From the physical decoder each change carries its savepoint, also when it is staged | `aSavepointsRollbackUndoesOnlyItsOwnRows`, `EarlyWritesTest` |
| Streaming omits the rollback of a savepoint that was spilled to disk | Asks for no streaming | `SilentRollbackTest` |
| After DDL that was rolled back to a savepoint, streaming fails, or leaves a table's rows out | The same | `RetriedDdlTest` |
| A large transaction is sent again, split differently | A new capture attempt (with a new fencing token) discards all that is staged, unless it is a warm spare's and its rows tally with the queues'. Rows that were written early are kept if the new stream begins with the same changes. After a handover they may be written again | `aStreamThatIsSentAgainArrivesOnce`, `EarlyWritesTest` |
| An abort comes for an unknown transaction | Ignores it | `CaptureTest.anAbortOfATransactionThatItHasNotSeenChangesNothing` |
| Unchanged large values are left out | Fills them in from the batch or the stored row | stories `keys`, `large` |
| A key update leaves the old row, or its large values, behind | A delete and an insert, with the values moved between channels and shards | stories `keys`, `large` |
| Unique and foreign keys order rows across channels | The replica enforces only the key | story `keys` |
| A deferrable key is no replica identity | Treats the table as keyless | story `identities` |
| Without a key the source's updates fail; `FULL` cannot match `point` | Sets `FULL` first, and matches exactly one row by its text | story `keyless`, `TablesTest` |
| Through a root, a partition's `TRUNCATE` and attached rows are not sent | Publishes only the leaves | story `partitions` |
| Row filters turn updates into inserts; generated columns are left out | Has no filter; publishes or computes those columns | story `generated` |
| The position moves though the apply failed | Commits both together | `aFailedApplyMovesNoPosition` |
| The initial sync and the WAL stream overlap, or leave a gap | Copies under the slot's own snapshot | `aTransactionThatSpansTheSlotsCreationArrivesOnce`, `theFourSumsOfPgbenchAreEqualInEveryRead` |
| Sequences are not in the decoded WAL | Moves them forward at promotion | `PromotionTest` |
| A slot moves backward, is ahead of Tidemark or is lost; a timeline forks | See source.md | `SourceFaultsTest`, `SourceFailoverTest`, `SourceRestoreTest` |
| DDL is not in the decoded WAL; `TRUNCATE` shows old snapshots an empty table | Follows both as barriers | `SchemaChangeTest`, `OldSnapshotsTest` |
