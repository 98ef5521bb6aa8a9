# After a switchover, the old source confirmed a superuser's new tables and large objects

Fixed. Lost data.

**Found by.** An independent check of what the documents admit.

**How it showed.** A client that begins with `BEGIN READ WRITE`, or turns `default_transaction_read_only` off, still had the old address. Its large object and its new table were confirmed, and the primary never got them.

**Cause.** The old source is a replica, which is read-only only by default, and on which users may have tables of their own.

**Fix.** Both give 25006 until the database is promoted again, unless the session has set `tidemark.allow_own_data`. An event trigger refuses the tables of superusers and of the database's owner (`former-source.sql`); other roles lose their schemas in *convert*.
The built-in functions that create a large object move to `information_schema`, and functions that refuse take their names (`wrap-large-objects.sql`). libpq and JDBC look them up by name.

**What failed.** The first fix took `default_transaction_read_only = off` for the wish to write to a replica, so as to keep every script working. But drivers say that unasked, and a stray migration then sends the same bytes as an operator's script.
Going by the schema fails for a migration that makes its own. Revoking binds no superuser. Changing the functions' rows in `pg_proc` does nothing, since PostgreSQL calls a built-in one by its OID.

**Cost.** On a former source, and on no other replica, those roles need the setting for a table or a large object. Temporary tables, materialized views and other roles' tables need none.
A database that an earlier release has converted has neither guard. An excluded table still takes writes: it is the replica's own, the primary has no such table, and they are there after the way back.

**Test.** `WayBackTest.theOldSourceTakesNoStrayWritesAndBringsNothingFormerBack`, and `InterruptedSwitchoverTest` for lifting the seal.
