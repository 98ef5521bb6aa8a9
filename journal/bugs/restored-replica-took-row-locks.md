# A replica that was restored without its owners took `FOR SHARE`, and left out rows

Fixed. Wrong answer.

**Found by.** A tester of the operator's tools.

**How it showed.** The replica was moved with `pg_dump --no-owner`. Under transfers, a superuser's `SELECT ... FOR SHARE` then gave 654 of 1,000 rows.

**Cause.** A view refuses row locks only because its owner may not update the storage. That was seen to when the view was made, and never again.
`--no-owner`, or a server without `tidemark_views`, gives the views to a superuser. `--no-privileges` gives a plain owner `UPDATE` back.
And a plain role with the rights of `pg_write_all_data` could never give it up.

**Fix.** Before a gate or a site's nodes open a copy, each such view goes back to `tidemark_views`, which is made if it is missing, or the privilege is revoked.
If that fails, the copy stays closed. `check`, a first start and a rebuild refuse a plain role that has the rights of `pg_write_all_data`.

**Cost.** One query of the catalogs whenever a gate connects to a copy; not measured. A hosted service's administrator may be refused as the replica's role.
An administrator who changes these owners or privileges under a running gate is corrected only at its next connection. A later grant of `pg_write_all_data` shows only in `check`.

**Test.** `RowLocksTest`
