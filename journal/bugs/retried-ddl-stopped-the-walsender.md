# A large transaction that retried DDL stopped the walsender for good

Fixed. Stop.

**Found by.** An independent test of the core, on PostgreSQL 15, 16 and 18.

**How it showed.** A transaction tried to add a constraint in an `EXCEPTION` block, corrected 60,000 rows, and added it. Each walsender then ended with "could not map filenumber",
or "pg_attribute catalog is missing 1 attribute(s)" after `SET NOT NULL`. The status blamed a move of the database, and asked for `resync --all`.

**Cause.** [PostgreSQL misreads its catalogs](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md) when it streams such a transaction, and every new walsender streamed.

**Fix.** After an internal error or a missing object, `StreamingChoice` has the next walsender send transactions only at their commit, up to where the WAL ends by then.
Once the slot has passed that, a new one streams again. A move of the database is blamed only if the error also comes without streaming.

**Cost.** Two new attempts of capture, each of which ends a resync that is under way. Between them the source spills large transactions to its disk.

**Test.** `RetriedDdlTest`
