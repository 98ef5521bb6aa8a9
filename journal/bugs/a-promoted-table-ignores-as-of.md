# A promoted table ignores `tidemark.as_of`

Open. Wrong answer.

**Found by.** The promise check, promise 80.

**How it showed.** Seven seconds into `promote --source-lost`, readers that had set `tidemark.as_of` got the present rows and the final LSN, with no error.

**Cause.** Only the replica's views read the setting, and a promotion or switchover puts plain tables in their place. PostgreSQL accepts any setting with a dot in its name.

**What is fixed.** From the fence on, the views, `tidemark.pin()` and `tidemark.consistent_lsn()` refuse a cut-off with 55000, and the last goes on doing so. No session can see another's settings,
so one that reads at a cut-off, or pins, takes a shared advisory lock. The promotion ends those sessions before it converts the first table. `CutoffsTest` has that.
A replica also refuses its tables to a session that has not called `tidemark.consistent_lsn()` for the cut-off (`ClosedBooksTest.whateverTheSessionDoes`). So a report that works on a replica makes the call that fails on a primary.

**What is left.** A session gets the present rows if it reads a promoted table with the setting, does not call `tidemark.consistent_lsn()`, and was not ended. That is one that:

- connects or reconnects later, or had not yet read at a cut-off;
- has released the lock with `pg_advisory_unlock_all()`; or
- Tidemark's role may not end.

The source ignores the setting in the same way.

**What was tried,** in plain SQL on PostgreSQL 18.

| Attempt | Outcome |
|---|---|
| `REVOKE SET ON PARAMETER tidemark.as_of` | It is accepted, and an ordinary role still sets it |
| A reserved prefix | That refuses the `SET`, but only a library in the server reserves one. Tidemark installs none |
| A forced policy on each table that raises an error | It refuses the owner, and passes a superuser. And the table is no longer an ordinary one: `COPY FROM` fails, so does `row_security = off`, which `pg_dump` sets, and an index on `lower(t)` goes unused |

**How to avoid it.** Run `SELECT tidemark.consistent_lsn()` after each `SET tidemark.as_of`. Either it fails, or a later promotion ends the session. Where Tidemark's role may not end it, call the function after the report too.

**Test.** `promoted_table_ignores_as_of` in `it/known-issues/promotion.py`
