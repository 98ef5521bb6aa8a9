# A resync dropped a user's index that called a function of the user's

Fixed. Status.

**Found by.** Known at format 6.

**How it showed.** An index that a user has made on a table's storage is gone after a resync if it uses a function, operator or type that is not built in. So it is
if the table was in quarantine, or is renamed in the same change.

**Cause.** The index is made again from its text, and another role could have taken a name in that text.

**What was tried.** [Making such indexes again](resync-drops-a-users-index.md), which covers all others. These would need the checks that
the source's indexes get (`TrustedNames`), which the statement that makes the storage cannot call. A mistake there would run another role's code with Tidemark's rights.

**Fix.** An index that cannot be made with the new storage is put off, in `tidemark_data.pending_indexes`. The gate builds it in the background once the table
is open, after the checks that the source's indexes get. If that fails, the index stays on record with the reason, and is tried again after the next resync
or restart. The former storage is found by the table's OID, so a rename does not matter.

**Cost.** Such an index is missing for as long as it takes to build. One whose function belongs to another role waits until an administrator has taken that function over.

**Test.** `UsersObjectsTest.soDoesOneWithAUsersFunctionThoughTheTableIsRenamedOrWasInQuarantine`
