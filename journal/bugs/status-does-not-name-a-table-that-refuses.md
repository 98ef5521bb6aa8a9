# The status does not name a table that refuses behind a stalled shard or a backlog

Open. Status.

**How it showed.** The table raises 40001, the status lists none, and `/readyz?lag=1min` is 200. A new gate that does not know yet lists
none either.

**Cause.** The list comes from the catalog at the site's LSN.

**What was tried.** Nothing yet. The plan: list the tables that differ from the latest catalog of a copy that is read.

**How to avoid it.** The reader's error says why.

**Test.** `status_does_not_name_a_table_that_one_shard_has_changed` in [it/known-issues](../../it/known-issues), expected to fail.
