# Sequences after a lost source

## The problem
No value that a promoted row holds may be given again. Logical decoding carries no sequences, so capture reads them once a second, and a promotion adds all that the WAL since could account for: a
sequence logs at least 96 bytes for every 32 values plus its cache. That bounds `nextval`. It says nothing of [a `setval`](bugs/promotion-misses-a-setval-of-the-last-second.md), or of
[a sequence that the role cannot read](bugs/invoice-numbers-repeated-after-a-failover.md).

## The options
| Option | Outcome |
|---|---|
| Go by the promoted rows | Only for columns that name the sequence. An application may draw the numbers itself, and put them anywhere |
| Hold each commit until a copy has a later reading | [Built](experiments/attempts/promotion-misses-a-setval-of-the-last-second.patch). With the replica down for 15 s, the commit never reached the queues, and was lost with the source |
| Refuse all sequences if a commit lies above the last reading | Right, and true of every disaster under load |
| Only ceilings in the stream, raised ahead of need | No estimate at all, but every sequence that turns hot costs barriers. Rejected on paper, for a ledger whose hot tables move |
| Record a leap in ZooKeeper and on the copies | A copy that was away can apply the commit before it hears of the leap |
| **Mark only leaps, in the stream** | An ordinary load makes no mark. Chosen |

## The design
The look at the catalogs began by asking where the WAL ends. The same round trip now also reads every sequence by OID, and its work is for each look and not for each commit
(on PostgreSQL 18: 0.01 ms for 10 sequences, 0.1 ms for 100, 1.2 ms for 1,000; medians of 101). On 15, 500 take 0.4 ms, and the digest that shows a change to their list 0.12 ms (medians of 41, on a loaded machine).
A digest without temporary sequences took 0.54 ms, so it is computed only when the quick one has changed.

`SequenceLeaps` keeps a token bucket for each sequence. The WAL fills it at the rate above, up to 30,000 steps, and each step takes from it. If it runs out, the sequence's value goes into the stream as a mark,
the way an early closure does: recorded in ZooKeeper, and committed one byte after the last LSN that was vouched for. So every copy that has the commit has the mark, in its catalog.
The promotion takes the further of mark and reading, and adds the WAL's allowance and three buckets.

- **A new capture needs no memory.** It compares with the catalog's marks, or the sequences' starts. So a start under load costs one barrier.
- **A sequence that keeps leaping** gets a ceiling of ten minutes at its pace, reached in steps of 64. In the unit test, 100,000 leaps make at most ten marks.
- **A short sequence** cannot afford the margin, so it is marked whenever it has used a tenth of what is left.
- **One that cannot be read,** for a lock or for lack of a grant, is marked unknown. The promotion puts it at its end, where `nextval` fails. That needs no object that would have to be removed later.
- **One that falls back** keeps its ceiling until the commits from before have passed. A reading from after the final LSN notes the fall, and the promotion then scans the sequence's columns.

## Thousands of sequences
Reading a sequence locks it until the transaction ends, so a look reads a thousand in each. At first each thousand was a round trip, with the digest computed again. Now they are one script, with `BEGIN; COMMIT` between them.
The session keeps the OIDs in settings, so the script's size does not grow with them. `SequenceLookTest` counts the driver's flushes for 2,100 sequences: one, where there were three.

What is left, in milliseconds over loopback, with one `bigserial` table for each sequence. The machine ran at a load of 85 on 32 cores, so the first decile of 1,001 looks is given beside the median, and even that is an upper bound:

| Sequences | PostgreSQL | Look, before | Look, now | Judging, in capture | Listing them anew (median of 21) |
|---|---|---|---|---|---|
| 1 | 15 | 0.14 / 0.17 | 0.15 / 0.20 | 0.003 | 2 |
| 500 | 15 | 0.8 / 2.4 | 0.6 / 1.0 | 0.03 | 12 |
| 2,000 | 15 | 7.9 / 11.9 | 3.2 / 6.3 | 0.2 | 38 |
| 500 | 18 | 0.7 / 1.2 | 0.9 / 1.3 | 0.05 | 12 |
| 2,000 | 18 | 7.3 / 11.6 | 6.4 / 9.6 | 0.2 | 54 |

**So a look still works for each sequence,** and a commit waits for a look and for the pause before it, which is twice a look's time. The sequences are listed anew when one is made or altered, and every second while one is locked or unreadable.
No query tells which sequences have moved: the statistics come late, and the logical stream has no record of them. The WAL itself has one for every `setval`, so [the physical decoder needs no look for each commit](one-way.md#the-physical-decoder).

## Wrong guesses
- That the WAL up to a look may pay for what the look finds. The final LSN can lie at the start of that WAL, so only WAL before the previous look counts. Hence the buckets in the margin.
- That 1,000 steps would do for a bucket. Every bulk insert would have been a barrier.
- That the look could read an uncalled sequence by name, if its owner is trusted. The list is kept between looks, and an owner can change. Before PostgreSQL 18 such a sequence counts as unknown, unless a column shows its values.

## What it does not see
A sequence that is set ahead and back again between two looks, a few milliseconds apart. The source itself would give those values again.
