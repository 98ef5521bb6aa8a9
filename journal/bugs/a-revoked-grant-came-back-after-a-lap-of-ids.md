# After 4.2 billion transactions, a revoked grant came back

Fixed. Security.

**Found by.** An independent test of old sources, which moved the counters with `pg_resetwal`.

**How it showed.** A `REVOKE` committed while another transaction had granted something on another table. When that one committed, the role read the table again, for 1.6 to 4 s.
Each `GRANT` wrote 4 MB of WAL among 1,000 tables, and `SET TABLESPACE` caused a resync. At 25,000 transactions a second, a source is in that state for 67 minutes every two days.

**Cause.** The trigger took `age(xmin) BETWEEN -100000000 AND 0` for "this transaction wrote the row". A frozen row keeps its `xmin`, and passes that test once in every 2^32 ids. The trigger then printed objects that
it had not changed, and its report replaced a newer one. The test also passed for rows that later transactions had committed, and failed for a savepoint more than 100 million ids after its transaction.

**Fix.** A visible row is the transaction's own if its `xmin` is the top id, or an id that is in progress and that the snapshot does not list as another's (`is-own-row.sql`, `own-ids.sql`).
`pg_xact_status()` raises an error for an id that is yet to come, and SQL cannot read the next id. So one probe for each query doubles a distance until it gets that error, and only rows within it cost a call.
The replica's guard against grants on placeholders uses the same function. It had raised that error for a placeholder that was over 2^31 ids old.
`recently-changed.sql` now ends at the snapshot's last id. It errs towards closing a table.

**What was rejected.** A list of the savepoints' ids, kept by the triggers: `TRUNCATE` and `REASSIGN OWNED` write catalog rows and fire none. `pg_locks`: a released savepoint has given up the lock on its id.

**Limits.** SQL cannot see that a row is frozen. So one still passes whose old `xmin` is exactly an id of this transaction, of a savepoint that another open transaction has released, or of one that began after the last commit.
That is a few ids in 2^32, and does harm only if that very object is changed before the transaction commits.

**Checked.** 70 tests passed once on PostgreSQL 18 with sources that were frozen and taken to 50 million ids short of a lap just before Tidemark started, 20 servers in all: `SchemaChangeTest`, `SchemaTrackingTest`, `OldSnapshotsTest`,
`ChangedRolesTest`, `RandomRightsTest`, `ReadLimitsTest` and `SourceDefinitionsTest`. A temporary call of `Counters` in `Replication.start` did that. What a test creates after the start is not old.

**Test.** `AgedSourceTest`. It needs Debian's `pg_resetwal`, which the fetched servers lack. Its `GRANT` fails without the fix. Its `SET TABLESPACE` passes either way, for a reason that was not traced; the finder's case of that passes now.
