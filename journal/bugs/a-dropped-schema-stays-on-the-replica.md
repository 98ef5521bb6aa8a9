# A schema that the source has dropped stays on the replica, empty

Open. Stop.

**Found by.** Playing LedgerSMB's migrations, and comparing `pg_dump` of the source and the promoted database.

**How it showed.** A migration made a schema with tables, and a later one dropped it. The promoted database still had the schema, and the report did not say so. `CREATE SCHEMA` with that name fails there.

**Cause.** A copy makes a schema for its views if there is none, and never drops one.

**What was tried.** Nothing was built. A copy does not record whether it has made a schema or a user has, so dropping the empty ones could drop a user's.

**How to avoid it.** Drop the schema on the replica.

**Test.** `dropped_schema_is_promoted` in [it/known-issues](../../it/known-issues), expected to fail.
