# A moved row that is lost before a schema change is awaited for ever

Open. Stop.

**How it showed.** One transaction changed the key of a row with a TOASTed value, and then altered the table. A trigger that was put on the replica by hand
dropped the saved row. All tables stood still. No other way to lose such a row is known.

**Cause.** A row [counts as lost](wait-for-a-moved-row-has-no-end.md) if its sender is past the commit, or waits for a row itself. Here the sender waits at the
barrier, for the channel that waits for the row.

**What was tried.** Nothing was built. `AwaitedRow` would have to know the sender's place within the commit.

**How to avoid it.** Do not change what is in `tidemark_data`.

**Test.** `moved_row_is_lost_before_a_schema_change` in `it/known-issues/waits.py`.
