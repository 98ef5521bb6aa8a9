# The workload `core`, and where speed work starts

## The problem
Every figure so far came from `bank`, which has three tables. On 512 tables, half its rate gave a p99 of 5 to 29 s, and the bench could not show that.
Speed work needs a load like a real ledger's, a source that can commit it, and a checker that believes nothing. [Workloads](../docs/internals/workloads.md#core) says what `core` is.

## The starting point
`./tidemark bench --source postgres --source-network namespace --workload core --peers physical`, at `55061a1e`: PostgreSQL 18, 32 cores,
fsync on, seeds 305229441, 925087076 and 1294532305. **No run had a wrong read,** of 23,637, 17,960 and 19,097, and every row was equal at the end.

| Three runs | Tidemark | Standby |
|---|---|---|
| Committed, thousand rows/s | 79 †, 119, 123 | 120, 120, 120 |
| Lag p50 | 63.5 †, 26.8, 30.2 **s** | 3.0, 3.0, 3.2 ms |
| Lag p99 | **73.0 †, 32.6, 35.2 s** | 16.8, 19.2, 20.0 ms |
| Worst | 73.3 †, 32.8, 35.7 s | 91, 149, 113 ms |
| Seconds above 1 s | 126 †, 81, 91, and growing | 0 |
| p99 of the source's own commit | **35.1 †, 2.7, 4.4 s** | 17.4, 18.2, 18.2 ms |
| Cores of the replica, with the checker's reads | 12.7, 14.3, 13.3 | 1.3, 1.3, 1.4 |
| Its peak memory, GB | 6.9, 7.5, 7.3 | 1.5 |
| Draining 4.8 million rows, thousand a second | **100, 124, 137** | 278, 282, 253 |
| Of that, starting up, s | 10.5, 10.5, 11.5 | 0 |
| Reads refused | 126, 272, 102 | 0 |

† The host withheld 556 processor-seconds during this run, and 14 and 136 during the others.

**With Tidemark attached, the source itself falls seconds behind.** The replica shares its disk and its cores, of which about 27 were busy. The cause is not known. In the last run below, active tellers were running or runnable in 941 samples, waiting for the WAL in 370, for a buffer in 160 and for a row or advisory lock in 145; table locks were not among the first eight.

Three shorter runs at `8d57c05e`, with the source on loopback and `--phases lag --warm-up 8 --seconds 20`, on a quiet host, had no wrong read either, of 13,694. The p99 was
15.1, 15.4 and 13.4 s, beside a standby's 11, 11 and 13 ms. The p99 of the source's own commit was 557, 549 and 717 ms, beside 12 to 15.

Single runs, shorter:

| | |
|---|---|
| 2,000 tables, 20 s, `--catch-up 120` | Never caught up: p50 104 s, and 40,618 transactions unseen. 21 cores and 12 GB on the replica. The source committed 94,000 rows/s. No wrong read of 19,008 |
| From the generator, 10 s after 5 s | p50 1.1 s and p99 3.1 s, on 20 cores of the replica. It has no DDL, no catalogs to look at and no source beside it |
| `--batch 5000000`, 30 s, with a standby | Ended from outside after 420 s, with no report, while the host withheld 1,060 processor-seconds |
| The same without a standby | Ended after 328 s: worst lag 155 s, and no wrong read of 22,498. The host withheld 1,032 processor-seconds and the source committed only 78,000 rows/s, so this shows that it works and is no figure |

## What it costs the source
With no replica, by [`SourceCost`](experiments/core-workload/SourceCost.java). The cores include the checker's own slot. `bank` takes [6.6](loading-the-source.md).

| Tables, offered rows/s, tellers | Committed | p99 of the commit | Cores: source, driver | WAL for a row |
|---|---|---|---|---|
| 500, 120,000, 16 | 120,256 | 16 ms | 9.8, 1.3 | 311 B |
| The same, while the host withheld time | 76,283 | 12 s | 6.5, 0.3 | 319 B |
| 2,000, 120,000, 16 | 120,593 | 32 ms | 10.0, 1.1 | 301 B |
| 500, 480,000, 32 (twice) | **308,254**; 307,540 | Falls behind | 21.4, 0.6 | 298 B |

So four times the load needs the generator, which took 0.26 cores for the usual one. We had guessed 35 µs for a row, and it is 80. A teller's profile is flat: 54% in the statements,
24% in the commit and its fsync, and 5% in finding the table. No cheaper way to send these rows showed in it.

## Decisions
Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Sending rows for 2,000 tables | One procedure with a binary search over inline statements, each planned once in a session | Dynamic SQL plans every row. Statements from the driver cost a message for each row, and its cache holds 256 |
| Knowing a row at an LSN | Two numbers for an updated row, moved forward and back through the commit order. Other columns are SQL expressions of them, which the replica tests itself | Printing each type in Java is a second definition. Snapshots of the source do not follow the WAL's order |
| Deletes, when commits come in any order | Delete the row if it is there and else insert it, under an advisory lock | Deleting an earlier transaction's row depends on whether that has committed |
| Key updates | The stamp is part of the key | A moving id makes the next update miss |
| The clock | Transactions' numbers | By the wall clock, a backlog would have no days, and peers would get other rows |
| Scans | 20,000 ids at most, every table in turn; all rows against the source at the end | A scan of `journal` holds its lock for seconds. Tidemark and a standby both make a roll wait for that, so the checker would cause the lag |
| Refusals | The probe also reads tables with a schema change on its way; one connection sweeps the rest | Reading 500 views every millisecond would take more than apply does |
| The batch's shared rows | The 10,000 hottest accounts, last; its other updates are in the same table | Rows that it holds for 20 s stop the source's transfers |
| DDL for subscriptions | A row with the statement, and a replica trigger | DDL sent beside the stream would drop a partition that a late subscriber still writes |

The checker is light: the whole standby, with replay, the probe and all reads, takes 1.3 to 1.4 cores. It does see torn reads: four subscriptions that share
out the tables had 22 in 2,131 look-ups, at 500 transactions a second. `CoreLedgerTest` damages one row of each table in three ways.

## What went wrong
`--batch` with `--cluster run` had two causes. The file names no nodes, so the bench asked nobody for the status. Once it read them from the data directory it still got no answer,
since `run` has certificates of its own.

## The workload in detail

| Tables | Rows in a transaction | How they are written |
|---|---|---|
| `journal` | 1 | Inserts. A partition for each day |
| `postings` | 0.5 | Two inserts in every fourth transaction, which is a transfer. A partition for each day |
| `accounts` | 0.5 | The two updates of a transfer, among a million rows |
| `audit_log` | 0.25 | A trigger inserts each new row of `customers_N` as `jsonb`. A partition for each day |
| The side tables, all the rest | 2.55 | Of every ten: four `positions_N` and one `customers_N` get updates, three `events_N` inserts, one `holds_N` deletes and inserts, and one `mandates_N` updates of its primary key |

| | |
|---|---|
| Widths | A side table has 6 to 18 columns, and one in 31 over 40: `numeric`, `timestamptz`, `uuid`, `jsonb`, an enum, arrays, `varchar`, and text with NULLs. Together they begin with 1.3 million rows, whatever their number |
| Indexes | Ten side tables in 13 have one or two beside the key, and six of those a unique one. In two, every update changes an indexed column |
| TOAST | In one side table of 11, one row of 31 has 4 kB that updates leave unchanged |
| Hot tables | Zipf's law with an exponent of 1: of 500, the hottest side table gets 11% of their changes. Every 3 s, a *shift*, the coldest becomes the hottest |
| Hot keys | Rank = keys × u³, as in `bank`. With each shift a cold key becomes the hottest |
| Large transactions | One in n^1.5 has n or more changes of side tables, up to 1,000. Those beyond the eighth go to one table |
| Days | A day is 30 s of load, counted in transactions, so a backlog has its days too. At midnight each daily table gains a partition and drops its oldest, which leaves yesterday, today and tomorrow |
| Migrations | One at each noon, in turn: add a column with a default, create an index, drop that column, lengthen a `varchar`, add an enum label. None rewrites a table |
| `--batch ROWS` | Half are inserts into `statements`, and half updates of `accounts`: dormant ones, and last the 10,000 that transfers use most. Locked any earlier, those would stop the source's own transfers |

**The checker** compares 100 reads a second with the exact rows at their LSN, most of them aimed at transactions that are just arriving. Others go to every table in
turn, for up to 20,000 ids at a time. No read is long, since a schema change waits for the readers of its table. At the end every row of
every table is compared with the source. Until then it does not look at columns that migrations add, or at the audit log's `jsonb`.

**The generator** has the same tables, indexes, weights, shifts and sizes of transactions, and differs in this:
- It has no DDL. The daily tables are plain and only grow, and nothing migrates.
- Keys do not change, an update sends a long value again, nothing is NULL, and the enum is text.
- The audit log and the transfers only have their share of the rows, and its `jsonb` is small. `holds_N` deletes its oldest row.
- The batch updates `statements` in place of dormant accounts.

On 32 cores, `core` at its usual rate costs a PostgreSQL source about 10 cores. For four times that rate, use the generator.
