# `destroy` in a clone of the source dropped the slot of the original

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** A dump of the source was restored into another database of the same server, and `destroy --source` was to clean that up. It refused while Tidemark ran. With Tidemark stopped, it dropped the original's slot, so all tables had to be copied again.

**Cause.** A slot belongs to the server, and the clone's installation has the same name. Slots were looked up by name alone.

**Fix.** Whatever lists, drops, judges or frees a slot also asks for its database (`SourceObjects.SLOT`, `list-objects.sql`). A reader of the physical WAL counts for the database that has the slot.
The remaining look-ups by name are made in sessions that have checked the source's identity, which includes the database's OID.

**Cost.** None for the original. `destroy` in a clone no longer touches the slot.

**Test.** `DestroyTest.inACloneOfTheSourceItLeavesTheSlotOfTheOriginal`
