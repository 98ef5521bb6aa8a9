# `ALTER TABLE` failed beside Tidemark's `GRANT`

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** Without a superuser, a user's `ALTER TABLE` failed with "tuple concurrently updated" while a resync began.

**Cause.** `grant_reading` ran `GRANT`, which takes no lock before PostgreSQL 18.

**Fix.** It locks the table first, briefly and without blocking writers, and grants only what is missing.

**Cost.** Such a resync waits for open DDL on its table.

**Test.** `OwnConnectionLocksTest.anAlterTableBesideTidemarksGrantSucceeds`.
