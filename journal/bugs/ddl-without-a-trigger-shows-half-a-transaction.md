# DDL that fired no event trigger showed half a transaction

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** With the event triggers off, a new partition's posting was missing beside its hold. So it was after an `ATTACH`, a `DETACH`, a `DROP` or a
rewrite. After `EXPLAIN ANALYZE CREATE TABLE AS`, the table gave 42P01. All that lasted until capture had compared the catalogs.

**Cause.** Such DDL leaves nothing in the decoded WAL, and commits were published before anyone had looked.

**Fix.** `HeldEvents` keeps each commit and keepalive from capture until `CatalogWatch` has read the catalogs in a snapshot that sees it.
`UnreportedDdl` finds what differs from capture's catalog and is not accounted for by a trigger's report. The reports are among the held
events, or else `ReportScan` reads them ahead from a copy of the slot. What is left is closed by a commit of capture's own, one byte after
the last LSN that was vouched for (`EarlyClosures`). Attaching it to the next real commit would not do, since the LSN just below that can
be published. It does not follow from the WAL, so the leader stores it in ZooKeeper first, and later attempts add the same.

A publication `FOR ALL TABLES` was not built: it needs a superuser, sends the rows of excluded tables, and shows only inserts into new tables.
[What the look can miss](ddl-that-the-look-at-the-catalogs-misses.md) is still open.

**Cost.** One more session on the source, which takes a third of a core under load, and most of one with 10,000 tables. The lag grows by one or two looks and a pause.
On a busy machine a look took 5 ms with 300 tables of ten columns, 20 ms with 2,000, and 130 ms with 10,000. A commit that waits for a synchronous standby now holds the replica, and one that was received
but not vouched for when the source goes away is not replicated until it is back. A backlog of over 16 MB in which a table has changed is decoded twice,
and again for each new attempt of capture; the replica waits meanwhile.
Beside an open transaction, an LSN without a commit is reached up to half a second later (`SettledWal`). Capture holds up to 16 MB more. A table that is renamed unreported is now resynced. ZooKeeper has a new value, `/early-closures`.

**Test.** `UnreportedDdlTest`, `HeldEventsTest`, `CaptureTest.anEarlyClosureIsCommittedWhenReadingPassesIt`
