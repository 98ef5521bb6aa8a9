# A schema change, and every table, waited for a vacuum against wraparound

Fixed. Stall.

**Found by.** The review of the code at format 6.

**How it showed.** On a large table that takes hours.

**Cause.** Such a vacuum does not give way, and eviction skipped a process that has no role.

**Fix.** It is ended like a reader, after `apply.evict-after`, and PostgreSQL starts it again. That takes a superuser, or from PostgreSQL 18 on a member of
`pg_signal_autovacuum_worker`. For any other role it is [a session that Tidemark may not end](superusers-session-holds-up-a-schema-change.md).

**Cost.** The vacuum starts over.

**Test.** `EndlessWaitsTest.aSchemaChangeEndsAVacuumThatPreventsWraparound`.
