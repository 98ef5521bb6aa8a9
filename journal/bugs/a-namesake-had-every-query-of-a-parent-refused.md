# Any role could have others' queries of a partitioned table refused

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role made an SQL function named `count`, in any schema or as a temporary one, whose body said `FROM ONLY ledger`. Every session's
`SELECT count(*) FROM ledger` then raised 0A000.

**Cause.** The [search for `ONLY`](only-showed-the-childrens-rows.md) read the body of every function with a name that the statement calls.

**Fix.** It reads only those in the schema that the call names, or in the reader's search path, or that are running with a path of their own. It never reads
another session's temporary function.

**Cost.** Planning a query of a parent calls one more function. A role that may create functions can still pose as a running SQL function of a reader's.

**Test.** `OnlyTest`
