# A large transaction that retried `RENAME VALUE` stopped the walsender

Fixed. Stop.

**Found by.** An independent test of [the fix for streamed transactions](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md).

**How it showed.** A migration renamed an enum's label in an `EXCEPTION` block that failed, corrected 60,000 rows, and renamed it again. Each walsender ended with "invalid internal value for enum", and every table stood still.

**Cause.** Capture went without streaming only after the two classes of errors that had been seen. This one is 22P03.

**Fix.** It does so after any error that is not one of availability.

**Cost.** None.

**Test.** `RetriedDdlTest.itsTransactionArrivesWhole`
