# A table whose rename fails on the replica is said not to exist

Open. Wrong answer.

**How it showed.** A user of the replica had a table `_tm_moving_OID`, the name that a view passes through when it is renamed. The source renamed the table
with that OID. The replica closed it and published the commit, and readers got 42P01 under both names, and not 40001 under the new one.
That ended when the resync began: within a second, or not while the source was down.

**Cause.** The name in between can be foreseen. And a table that is closed at a rename which has failed gets no placeholder under its new name until its resync.

**What was tried.** Nothing was built. The name could get [a random part](a-second-name-held-up-the-site.md), and the closure could make the placeholder.

**How to avoid it.** Give no role `CREATE` in replicated schemas on the replica. `tidemark status` lists the closed tables.

**Test.** `table_whose_rename_fails_is_denied` in `it/known-issues/placeholders.py`.
