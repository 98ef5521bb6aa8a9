# Living with a reader's old snapshot

## The problem
While a `REPEATABLE READ` transaction is open, PostgreSQL removes no version that has died since it began. At the bank's load that is 50,000
versions of accounts a second, as many rows of undo, and hundreds of versions of the rows that every read and every commit looks at.
With 200 readers and two snapshots of 90 s, on 13 busy cores, lag reached 69 s and the replica took all of them.

## What walked the dead versions
| Who, and what for | What it read before | Now |
|---|---|---|
| Every read, twice, for the consistent LSN | A scan of all its versions | An index on the writer's transaction id, read backward from the snapshot's `xmax`: one step, for old snapshots too |
| A worker, for its progress row | All versions of the channel's | A key that grows |
| A worker, for the row to update | All its versions, oldest first | The key's index, read backward. The table only grows, so the live version comes first |
| A look-up, in undo | Every version of that key | The index is on (key, `_tm_to`), and the view has a bound for it |
| The task that removes old versions | Scanned and vacuumed all of undo, to no effect | Deletes only at the table's end, and does not vacuum |
| **The key's test for uniqueness** | All versions, on each update that leaves its page | Fewer updates leave their page |

The uniqueness check was what remained after the others were fixed: apply took 6 cores after 100 s, nearly all in fetching heap pages. Its cost grows with the square of the number of times that a row has moved to another page.

| Option | |
|---|---|
| A key index that is not unique | Promotion would have to build every primary key, and a doubled row would go unnoticed. Not built |
| Switch `indisunique` off in the catalog meanwhile | Needs a superuser, and edits a live catalog. Not built |
| Keep a busy row's live version in undo | Every user of the current table would have to know. Not built |
| A snapshot of our own: the reader names an LSN, and undo keeps only the versions at it | Avoids the problem altogether, but no ordinary client would use it. Not built; the best next step |
| Fillfactor 85 throughout | Lag p50 282 ms and p99 4.3 s, growing |
| **Lower the fillfactor while the old snapshot lasts: 50, 25, then 10** | p50 65 ms and p99 1.5 s, not growing. Chosen (`OldSnapshotWatch`) |

The last two rows are one run each of `bench --phases lag --seconds 150 --readers 180,2,2 --hold 120`, on 13 cores of a busy machine. The fillfactor
only decides where a row goes that has to move anyway. It is lowered for tables that are mostly updated, and only in proportion to how far their dead versions
have already bloated them. Results for the full ten minutes, on a quiet machine, are in [performance](early-figures.md#readers).

## A bound that the planner believes
| `_tm_to` is compared with | Estimate for a join of 80,000 rows | Uses undo's index |
|---|---|---|
| The LSN, inside a `CASE` | 76,454 | No |
| The LSN, bare, like `_tm_from` | 954 | Yes |
| `ANY` of an array that holds the LSN | 73,825 | Yes, but each probe is priced seven times too high |
| **The LSN at the time of planning, besides the `CASE`** | 71,123 | Yes |

The consistent LSN only grows, so its value at planning time stays a lower bound. A plan that is run under an *older* snapshot, which requires an imported snapshot
or a contrived function, is refused with 40001. A text key may already be as long as an index entry allows, so only the indexes of fixed-width keys get `_tm_to` as a second column.

The undo table's versions of hot rows also made the key look far from unique in the statistics of the parent from which both tables inherit, and a join of 80,000 rows was estimated at
819,247. A key of one column is now declared unique in those statistics.

## Afterwards
Vacuum's truncation needs a lock that a busy table never gives, so undo stayed at its largest, and readers scanned the empty pages.
`Compaction` now copies the few live rows to a new file, when no long reader is in the way: 199 MB became 28 within 10 s of a snapshot's end.
Under analysts that overlap without a gap it has to queue, and it then rewrites the current rows too: see [the bank day](bank-day.md).

## The holder's own look-ups
When the holder of an old snapshot looked up a row, the index led to the version that it needs. But the scan went on through all newer versions, and fetched each only to find it invisible.

| Option | |
|---|---|
| An upper bound on `_tm_to` | Would end the scan. But current rows must pass the same condition with the largest value, and no range holds both |
| A second index, on (key, `_tm_from`) | Every write pays, and a planner that cannot tell the two apart would send new readers through all older versions. Not built |
| **`_tm_from` as the index's last column, and a bound on it** | Still walks the entries, but fetches none: 2.8 ms and not 21.8 for 50,000 cached versions. An entry grows by 8 bytes. Chosen |

Only plans that are made in a transaction over 5 s old get that bound, so no other reader pays for it; either plan is right under any snapshot.
With snapshots of 100 and 110 s, on 16 busy cores, those look-ups took 1.9, 1.6 and 4.9 times as long as on plain tables, against 2.9 and 4.7 before.
Their p99 was 26 to 31 ms, against 66 and 181. [One run](bank-day.md) was far worse.

The empty parent is now left out of plans, by a check that contradicts the view. In a noisy loop on a quiet server, a prepared join of 100 rows took
470 µs and not 551, against 189 on plain tables; a look-up gained nothing.

## What is left
- The holder of an old snapshot still walks the *index* entries of a hot row's newer versions, and fetches them too if the key is not of fixed width.
- A look-up that is planned each time pays for two tables and three subqueries. An inheritance parent with no test at all took 1.3 times a plain table's time.
- Disk: undo grew by 6.5 MB a second for as long as the snapshot was held.
- A head's own row of the consistent LSN has no such index.

## Wrong guesses
We expected the hottest rows to cost most. But they stay on their pages longest; by our arithmetic, the cost comes from the thousands of rows that change a few times a second.
