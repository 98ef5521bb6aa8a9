# The status forgot the holder of a lock for a moment

Fixed. Status.

**Found by.** The promise check.

**How it showed.** In the timetable `known` of `it/promise-check`, 21 s into a lock, one answer of 78 said "the replica is slow to apply the channel's
batch", and named no holder.

**Cause.** `ApplyConnection.watch` said that whenever one look found no blocker. A look can come just after a lock timeout, before the try has been
rolled back. This is from reading the code; the race was not provoked.

**Fix.** `LockHolders` keeps the last holder until four looks in a row have found none. A commit still clears it at once.

**Cost.** A holder that has gone may be named for 0.6 s more, if the batch stays slow.

**Test.** `LockHoldersTest`
