# A restored database answered with an old state

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** A single server or an only head was restored from `pg_dump`, or a `TEMPLATE` copy took its name, and the server was not
restarted. Readers got the old state, and during `pg_restore` empty tables.

**Cause.** The row of `tidemark.serving` was copied too, and held only the server's start time. Gates and apply nodes believed that row as
well, and those of `shard_is_current` and `site_node`.

**Fix.** Each such row also records the OIDs of the database and of the schema `tidemark`, and all who test it use one function,
`tidemark.holds_here()`. A shard's fence has the same record, so a restored shard refuses heads until a gate has fenced it again.
A gate that finds a copy below an LSN that it has seen there deletes the row, whatever it says. [What is left](server-that-goes-back-without-a-restart-answers.md).

**Cost.** Four tables have a new column. Each call of a guard also reads `pg_database`.

**Test.** `RestoredDatabaseTest`
