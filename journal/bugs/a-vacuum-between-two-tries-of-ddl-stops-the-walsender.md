# A vacuum of the catalogs between two tries of DDL stops the walsender

Open. Stop.

**Found by.** An independent test of [the fix for streamed transactions](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md).

**How it shows.** Under logical decoding, a transaction renames a column in a savepoint, rolls that back, runs other DDL and inserts a row. `pg_attribute` is vacuumed, and the transaction renames the column again. Each walsender ends with "cache lookup failed for type 0". The status says that the source can no longer decode its WAL, and asks for `resync --all`.

**Cause, inferred.** The second try's row of the catalog takes the place of the first's, and PostgreSQL keeps the first one's command id for that place.

**What was tried.** The status named no remedy, and now does (`SlotProblemsTest`). The stop itself is PostgreSQL's, and [doing without streaming](../no-streaming.md) does not end it. The physical decoder gets it right.

Only thought about: nothing keeps a vacuum from removing a row that was rolled back. A walsender that starts after the commit gets past it, but then nobody knows what the transaction did to rows, definitions or grants.
That calls for `resync --all`, which ends cut-offs, and so is left to the operator.

**How to avoid it.** Allow the physical decoder. Once it has happened, run `resync --all`.

**Test.** `vacuum_between_two_tries_of_a_rename` in [it/known-issues](../../it/known-issues), expected to fail.
