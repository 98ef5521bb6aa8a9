# `resync TABLE` said "Done" on a restored source, and had resynced nothing

Fixed. Status.

**Found by.** A tester of the operator's tools.

**How it showed.** The source returned from an older image, and Tidemark stopped. `tidemark resync public.accounts` exited with 0 at once.

**Cause.** Its proof was that the consistent LSN covers the request, and the table is open. The request lay in the restored WAL, below that LSN, and was never read.

**Fix.** As `wait` does, it checks that the source's WAL reaches what the replica and the queues hold: before it asks, and again before it says "Done".

**Cost.** The command fails if the source does not answer at its end, although the resync may be done.

**Test.** `SourceRestoreTest.aResyncOfATableIsRefused`
