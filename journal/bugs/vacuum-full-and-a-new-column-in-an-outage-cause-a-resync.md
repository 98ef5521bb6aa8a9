# `VACUUM FULL` and a new column cause a resync, if Tidemark is down for both

Open. Stall.

**Found by.** An independent test of the decoders.

**How it showed.** The log said that the catalogs had changed without a report. The table was closed and copied again, and the site waited for that. No answer was wrong.

**Cause.** `UnchangedRows.inStorage` accepts a new file only if it was once seen with the old columns, and only a running capture sees it so.

**What was tried.** Nothing was built. The trigger could report the version of the columns that its transaction has not written, and so show that the old ones are untouched.
But an unreported `ADD COLUMN ... DEFAULT random()`, followed by a reported change of that column, would give the same report, and the replica would answer with nulls.
The physical decoder knows that no row was changed, but a second reading by the walsender has to come to the same frames.

**How to avoid it.** It ends by itself.

**Test.** `vacuum_full_and_a_new_column_in_an_outage_cause_a_resync` in [it/known-issues](../../it/known-issues), expected to fail.
