# `verify` called a sound index damaged, or failed on it

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An index had a composite key, which was null in one row and had only null fields in another: `verify` reported damage. A partial index
cast a text that is a number only in the rows that it covers: `verify` failed.

**Cause.** `IS NULL` is true of both composite values. And PostgreSQL computed the key before it tested a costly predicate.

**Fix.** The look-up uses `IS NOT DISTINCT FROM NULL`, and the key is computed only inside a `CASE` on the predicate.

**Cost.** None.

**Test.** `VerifyTest.aSoundIndexIsNoDifference`
