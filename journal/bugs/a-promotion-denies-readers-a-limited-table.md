# During a promotion, readers of a table with row security get 42501

Fixed. Wrong answer.

**Found by.** Fixing [the same for other tables](a-promotion-denied-readers-their-schema.md).

**How it showed.** From the rewind until the grants are made, the role gets "permission denied", which no client retries. No wrong row is shown.

**Cause.** The policies are withdrawn first, and the table is granted only once it has them again. The same holds for grants on columns, and for a grant that a role has passed on.

**Fix.** A withdrawn filter counts as pending, which gives 40001. The step that converts a table grants it to all its readers, by columns where the source does (`EarlyReaders`). With row security it also adds two policies that raise 40001,
which a later step drops. If one of the source's policies has failed, that step revokes the early grants. A grant that was passed on is lent by the owner until its grantor has made it.

**Limits.** If the definitions may lack a revocation, nothing is granted early. [A role that has another grant on that table from the owner](a-promotion-denies-a-column-that-was-passed-on.md) was left out at first.

**Cost.** One more step before writes open for each table with row security, and for each loan.

**Test.** `ReplicaRemainsTest.noReaderIsDeniedAndNoWriterLockedOutMeanwhile`
