# A clone took the idle slot of the original

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** While the original Tidemark was stopped, a second one on a restored backup of the replica took its slot, or dropped it with `resync --all`. It did so at any time if both called their replica `localhost`. The original then needed `resync --all`.

**Cause.** The [first check](a-restored-replica-took-the-slot-of-the-original.md) went by the original's live session, and by the address for which the slot was made. That address goes stale when a replica moves, so it could not refuse an idle slot.

**Fix.** The gate records on each copy where it found it, with the machine's name if the address is local. A backup carries its original's record. A node without queues, `resync --all` and `check` refuse a first copy whose record differs, until `accept` has `moved-replica:` with the new address.

**What it does not cover.** [A clone of the data directory as well](a-clone-with-its-data-directory-passes-for-the-original.md).

**Cost.** A replica that moves while the data directory is lost needs that entry once. So does a replica at a local address whose machine gets another name at the same time. One statement for each connection of the gate.

**Test.** `RestoredBackupsTest.norDoesItTakeAnIdleSlotUnlessItIsToldTo`.
