# A replica that had moved was taken for a clone while it was being rebuilt

Fixed. Status.

**Found by.** A tester of the fix for [a restored replica that took the slot](a-restored-replica-took-the-slot-of-the-original.md).

**How it showed.** `check` and `resync --all` said that another Tidemark was reading the slot, until the rebuild had ended.

**Cause.** A command knows the original by the gate that publishes on it, and none does on a copy that is not built.

**Fix.** A command does not judge such a copy. A node still does, before it takes the slot.

**Cost.** `check` passes a backup that was taken during a sync, which `run` then refuses.

**Test.** `RestoredBackupsTest.aTidemarkOnARestoredReplicaLeavesTheSlotOfTheOriginal`
