# After a lost source, a promotion kept the old bound of a user's type without saying so

Fixed. Wrong answer.

**Found by.** A developer, while fixing [old bounds](promotion-kept-a-partitions-old-bound.md).

**How it showed.** A partition whose key has a user's type was attached again with another bound just before the source was lost. The promoted database had the old bound, and the report did not name the partition.

**Cause.** The catalog has no bound of such a type, and nothing told the promotion that the reading's was of an earlier attachment.

**Fix.** The reading notes the version of each table's row in `pg_inherits`, as the catalog does. If they differ and the catalog has no bound, the partition is scanned, and the report lists its last bound as left out, with the one that was used.
[The new bound itself](promotion-leaves-out-a-parent-whose-key-was-not-read.md) is still missing, except [for enums and domains](promotion-missed-the-last-bounds-of-an-enum.md).

**Cost.** Such a partition is scanned and listed even if its bound is the same again.

**Test.** `LastRevokeTest.aBoundOfACompositeTypeComesWithItsCommit`
