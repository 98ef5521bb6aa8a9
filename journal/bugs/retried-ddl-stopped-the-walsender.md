# A large transaction that retried DDL stopped the walsender for good

Fixed. Stop.

**Found by.** An independent test of the core, on PostgreSQL 15, 16 and 18.

**How it showed.** A transaction tried to add a constraint in an `EXCEPTION` block, corrected 60,000 rows, and added it. Each walsender then ended with "could not map filenumber",
or "pg_attribute catalog is missing 1 attribute(s)" after `SET NOT NULL`. The status blamed a move of the database, and asked for `resync --all`.

**Cause.** [PostgreSQL misreads its catalogs](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md) when it streams such a transaction, and every new walsender streamed.

**Fix.** [No walsender streams any more](../no-streaming.md). At first only the walsender after such an error did without, up to where the WAL ended by then. That took two new attempts of capture, each of which ended the resyncs.

**Cost.** See that page.

**Test.** `RetriedDdlTest`
