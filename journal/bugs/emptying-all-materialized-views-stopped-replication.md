# Emptying all materialized views stopped replication

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** After `REFRESH ... WITH NO DATA` of every materialized view, the next DDL stopped replication until `resync
--all`.

**Cause.** That emptied `signing_secret` too.

**Fix.** The event trigger refuses a refresh that leaves the view without its secret, except in a database that has no slot, such
as a restored dump.

**Cost.** Such a script fails with 55000 and a hint, until it leaves Tidemark's view out.

**Test.** `LockedSecretTest.aRefreshThatWouldEmptyTheSecretIsRefused`.
