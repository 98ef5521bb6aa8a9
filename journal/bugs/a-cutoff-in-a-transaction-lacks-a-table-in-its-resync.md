# `tidemark_cutoff.create()` lacks a table that is being resynced

Open. Lost data.

**Found by.** An independent test of clients.

**How it shows.** The transaction that closes the day runs `CREATE TABLE AS`, `ADD PRIMARY KEY` and `tidemark_cutoff.create()`. At that cut-off the table gives 55000, and only an export that excludes it succeeds. The table's present rows are right. The same holds for `cutoff create --no-wait`.

**Cause.** The new key needs a resync, whose snapshot is later than the cut-off.

**What was done.** [The command](cutoff-create-named-a-commit-inside-a-resync.md) names a later commit, and `cutoff list` names such tables. Nothing was built for the function.

**Why it is open.** The function's commit is the one that the user means, so it cannot move. Rows that are updated before the snapshot cannot be had again, since the WAL lacks their old values. For a table that nobody changes meanwhile, the snapshot's rows would be right. To show them takes capture's proof of that, and views that answer below their resync.

**How to avoid it.** Give a new table its key before its rows. Run `tidemark wait --whole` between a migration and the closing transaction, and `tidemark cutoff list` after it.

**Test.** `cutoff_lacks_the_table_that_its_own_transaction_made` in [it/known-issues](../../it/known-issues), expected to fail.
