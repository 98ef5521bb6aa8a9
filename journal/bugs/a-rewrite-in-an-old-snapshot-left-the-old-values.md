# A rewrite in an old snapshot left the old values for good

Fixed. Wrong answer.

**Found by.** The fuzzer, at format 6 or earlier, for the failed `UPDATE`. The review of the code at format 6 traced it, and found the old values.

**How it showed.** A `REPEATABLE READ` transaction ran `ALTER TYPE ... USING` on a column on which another had granted a right
since its snapshot. The replica kept the old values. After `REPLICA IDENTITY FULL` beside a virtual column, the same left the
table published, so that `UPDATE` failed on the source with 42P10: that is the fuzzer's seed 3130051.

**Cause.** The trigger counted on seeing both versions of a catalog row. An index scan returns only the first visible version of a
chain of heap-only updates, so it did not see its own transaction's change.

**Fix.** If an old snapshot shows a row of `pg_class`, `pg_attribute` or `pg_index` whose `xmax` is not below the snapshot's
`xmin`, the description is flagged `SUPERSEDED` and the table is closed. `prepare.sql` unpublishes it, unless the latest catalog
shows an identity index.

**Cost.** More resyncs after DDL in an old snapshot, also when the other change was rolled back. The message has one more flag.

**Test.** `TriggerReportsTest.aRewriteInAnOldSnapshotAfterAColumnGrantClosesTheTable`,
`identityFullInAnOldSnapshotAfterAGrantLeavesTheTableUpdatable`.
