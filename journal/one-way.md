# What a commit waits for on the source

## The problem
Before capture passed a commit on, it raised `commit_limit` and waited for that flush, read every sequence, and scanned the catalogs: five round trips. The scan took 10 ms on 500 tables and 36 ms on 2,000,
and the pause after it was twice that. At 200 commits a second the median lag was 13 to 21 ms on three tables, and 91 to 101 ms on 2,000.

The roofline is no wait at all. A walsender does not say whether there was DDL, so behind one it is a round trip: 0.1 ms on loopback.
All figures below are single runs on a machine with a load of 25 to 80 on 32 cores, so only large differences count.

## Knowing that no catalog has changed

| Option | 2,000 tables | Outcome |
|---|---|---|
| The scan, as it was | 36 ms | Kept for when something has changed |
| The scan without text or grouping | 15 to 22 ms | Counting `pg_attribute` alone takes 11 ms |
| A prepared statement that names every table, and says when it was planned | 0.09 ms | Blind to new tables, needs a function on the source, and does not say which table |
| **The backend's cache of file numbers** | 0.08 ms | Chosen |

`pg_filenode_relation()` caches its answers. It drops a relation's entry when that is invalidated, and every "no such relation" when any is. `pg_stat_get_xact_numscans()` shows whether it had to look.
So one question about a file that does not exist tells whether any relation has changed, new ones too. `SourceLookTest` shows that on 15 to 19. A session in which the first question does not trip, as with `track_counts = off`, scans each time.

Autovacuum trips it several times a second on 500 tables. So a second query asks the same about each table's file, and only those tables' versions are read again. The scan follows only if they differ.
Enum labels, schemas, text search and event triggers invalidate no relation. Their catalogs are small, and are read in each look (0.1 to 0.2 ms). Nor does leaving a parent that has no columns, so such a source is always scanned.

**The race.** A transaction is visible just before it sends its invalidations.
- For a commit in the stream, the length of its record tells. `pgoutput` sends where that begins and ends, and a change of a relation adds at least three invalidation messages: 98 bytes instead of 46. Such a commit waits for a scan.
  So does one with a temporary table, or with more than eleven subtransactions; those sources gain little.
- For a keepalive, the look first reads the locks on transaction ids, which outlast the invalidations. That happens only after 25 ms without a commit.
- What is left is a transaction with nothing but unreported DDL, whose `COMMIT` has not returned when a later commit is looked at. [That was open before](bugs/ddl-that-the-look-at-the-catalogs-misses.md), until it was visible; now it is until its invalidations are sent.
  It holds its locks all that time, so no reader on the source has seen its tables either.

## The note
`commit_limit` finds a restore after which another commit has the LSN and time of a lost one. It took 1.7 ms at 5,000 transactions a second, and up to 30.

| Option | Outcome |
|---|---|
| Do not wait for its flush | Safe, but a crash of the source then looks like a restore |
| The same, and go by `pg_last_wal_replay_lsn()` after a crash | A restore that is followed by a crash would pass |
| A digest in the low bits of each watermark's time | No new format, but ten bits |
| The note as one more watermark of the gate | The queues would still be beyond it, and need the digest. The flush stays in the lag |
| A digest, and a note every 100 ms | Under load, a copy that is away when the queues are lost would always be beyond the note, and need an operator |
| **A note just after the commits, and a digest of those beyond the last note on disk** | Chosen; the only one built |

Each frame carries a `CommitDigest` while there are such commits, and each channel stores its latest. A new connection that gives one of them again may raise the note to its end (`DigestCheck`). **Then every check goes by the note, as before.**
So a digest can only admit a source. One that is missing, or does not come out the same, stops capture as a restore does. The slot stays before a digest until the note has passed it. Under load the users' next commit flushes the note.

That is one mechanism more, not fewer. The digest cannot replace the note, since WAL is recycled; nor the times, which receipts go by.

**What it costs.** After a crash within a few milliseconds of a commit, capture can take the source for restored if that commit decodes differently the second time: it was open across the rename of an enum label, or rolled back more than 1,024 savepoints at once.
If the queues are lost in that crash too, a copy that is away and ahead of all others is kept, and needs an operator. Both are from reading.

## The physical decoder
Its commits say whether a catalog was written, and it now reports each value that a sequence logs. So the last look goes on holding (`HeldEvents.Look.stillHolds`), until there is DDL, a sequence would need a mark, or a second has passed.
Each note also returns whether the source names a synchronous standby. Commits go on unasked for 25 ms after a note that says no. So a source with fewer than 40 commits a second, a synchronous standby or an unlogged sequence still gets a look for each.

## Backlogs
A look sees the present catalogs, so DDL anywhere in a backlog had the source decode all of that once more, for the report. Capture stood still meanwhile. By reading, that is why `core` took 8 s to start, and why a walsender that was behind fell back further at each DDL.
- The physical decoder needs no such search, unless a table has another key, which it does not always name. The start with that backlog then took 4.0 s. That is no clean comparison: the 8.2 s were on a quiet machine with ten times the preloaded rows, and other changes lie between.
- Behind a walsender, the look is extended every 50 ms while nothing changes. It then ends just before the DDL, whose report is among the held events. In a minute of `core` at the full rate there was then none. The search remains for a second DDL in one backlog, and after an outage.

## Starting
Sampled on `core` with 500 tables, in seconds: the JVM and the command line 0.9, Jackson and the stored set-up 0.5, taking the queues over 0.55, comparing the cursors 0.3, checking the source 0.55, the first look 0.35, the first batch and its publication 1.0.
Warming Jackson beside the command line, and reading the cursors in parallel, took 0.25 off that. It is mostly cold code, so an archive of classes is the next thing to try.

## What each change gained
`bank` from PostgreSQL at 5,000 transactions a second, with logical decoding:

| | p50 / p99 ms | The source's cores, with its load |
|---|---|---|
| Before | 21.5 / 33 | 3.06 |
| The tripwire; one round trip for the note and one for the look, timed to end at the next flush | 16.3 / 28 | 2.83 |
| The same without any note, as a trial | 14.0 / 23 | 2.57 |

The last line bounds what the digest gains. Neither it nor the physical decoder's way without a look was measured by itself.

## Not done
- **Behind a walsender, a look still reads every sequence:** 0.7 ms for 500, and 3.8 ms for 2,000. No query tells which have moved, and reading them later would reopen [a wrong answer](bugs/promotion-misses-a-setval-of-the-last-second.md).
- **The look beside the queues' write.** It would save the look's 0.6 to 1 ms. But a closure would then lie behind frames that are already queued, and the gate, a new attempt and a promotion would all have to know not to stop in between.

## Wrong guesses
- That the note's 4 ms were its flush. Over half was a scan of `pg_proc` in its guard.
- That a tripwire is enough. With autovacuum it would have led to a scan several times a second.
- That a keepalive needs no care. The walsender sends it the moment the DDL is flushed, so its look would run into the race far more often than a commit's.
