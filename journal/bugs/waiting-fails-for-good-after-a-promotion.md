# After a promotion, `wait_for_lsn` and `fan_out` failed with errors that could not be retried

Fixed. Status.

**Found by.** Known at format 6.

**How it showed.** They gave 42883.

**Cause.** The promotion removed them.

**Fix.** Both stay. `fan_out` runs its query once, over the whole table. `wait_for_lsn` returns for an LSN up to the final one, and times out for any other.

**Cost.** None.

**Test.** `Promotions.assertWritable`, in `PromotionTest` and `ShardedPromotionTest`
