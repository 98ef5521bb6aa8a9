# A row that fills its page holds every table

Open. Stop.

**Found by.** A reading of what the documents admitted.

**How it showed.** A new table of 1,017 `bigint` columns got a row. The replica rejected it at each resync, and the site waited for that table without end. The status gives the error, and [the remedy](a-rejected-value-named-a-remedy-on-the-replica.md).

**Cause.** A row is 16 bytes longer on the replica, and columns of a fixed length cannot be moved out of it. The table was whole while it was empty, so a site waits for it like any other.

**What was tried.** Nothing was built. Such a table cannot be called unsupported by its columns, since its rows fit as long as a few are null. Storing the row needs a layout that splits a table in two.
Going on without a table that was once whole is what `on-closed-table` decides, and would make it missing from a promotion unasked.

**How to avoid it.** Exclude the table, or set `on-closed-table = "continue"`.

**Test.** `new_table_with_a_full_page_holds_every_table` in [it/known-issues](../../it/known-issues), expected to fail.
