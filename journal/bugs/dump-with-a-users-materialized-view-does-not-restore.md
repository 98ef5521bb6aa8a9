# A replica's dump with a user's materialized view does not restore in one transaction

Fixed. Stop.

**Found by.** An independent test of the operator's tools.

**How it showed.** `pg_restore --single-transaction` reports 40001 at the `REFRESH` of a materialized view over a replicated table, and restores nothing.

**Cause.** `REFRESH` reads the table's view, and a database that is being restored refuses every reader.

**Fix.** The transaction that has made Tidemark's tables may read them, if the dump was taken of an open server (`tidemark.is_own_restore()`). It has had no error, so it has all rows by then, and the view gets the state of the dump's LSN.
`tidemark.lsn()` goes by the id of the last publishing transaction, which a younger server has not come to. It would have given null, and the view would have been filled with no rows. So it makes the same exception.
A restore in several transactions goes on after errors, so its `REFRESH` is still refused. All else is restored then.

**Cost.** None.

**Test.** `RestoredObjectsTest`.
