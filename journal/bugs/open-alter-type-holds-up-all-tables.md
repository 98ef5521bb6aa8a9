# An open `ALTER TYPE`, or a flood of DDL, holds up all tables

Open. Stall.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** It lasts as long as the transaction. 8 s of renames held the replica up for three minutes.

**Cause.** PostgreSQL's walsender locks a composite type to print its values; the physical decoder takes no lock. DDL costs the replica more than the source.

**What was tried.** Nothing was built. A new walsender would wait for the same lock, and leaving that table out would show half a transaction. Ending the user's session is left to the operator.

**How to avoid it.** Commit `ALTER TYPE` at once. The status names the pid.

**Test.** `open_alter_type_stops_all_tables` in [it/known-issues](../../it/known-issues), expected to fail.
