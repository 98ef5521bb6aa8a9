# After a promotion, a user's view called a frozen copy of the source's function

Fixed. Security.

**Found by.** An independent test of the operator's tools.

**How it showed.** A view on the replica called a carried function. After a promotion or switchover the application replaced that function, and the view kept the old result. A `REVOKE` on a `SECURITY DEFINER` function did not reach the view either.

**Cause.** A promotion withdraws what was carried, and makes the source's routines anew. One that a user's object calls is renamed, and nothing led it to its successor, as the replica does after a change.

**Fix.** A step after the grants does that (`hand-over-routines.sql`): the former routine only calls its successor, whose privileges decide. That holds for a user's check, default and index too.
It refuses if the source has dropped the routine, if its types no longer fit, or for an index whose routine changed in the last moment.

**What went wrong.** An independent test found two faults in the first version. An aggregate gave null, since its function was no longer strict. And a routine of a table's row type refused,
since columns were compared by their numbers, which the conversion changes.

**Limits.** The former routine finds its successor by name, so it fails after a rename. An aggregate keeps its definition, though its functions are led.

**Test.** `ReadersMeanwhileTest`
