# A parent answered without the rows of an extension's partition

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** After `ALTER EXTENSION ... ADD TABLE` of a partition, its parent lacked those rows on the replica for good.

**Cause.** `kind.sql` called the partition not replicated before it looked for a parent. The first description of all tables left
it out too.

**Fix.** A selected child of a replicated parent that cannot be replicated is an `UNREPLICABLE_CHILD`, whatever the reason, and
closes its parent. The first description lists relations by their kind (`described.sql`), so `check` names it.

**Cost.** Such a parent raises 40001 until the partition leaves the extension or is excluded. `UNLOGGED_CHILD` has a new name in
the messages.

**Test.** `TriggerReportsTest.aPartitionThatBelongsToAnExtensionClosesItsParent`.
