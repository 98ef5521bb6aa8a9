# A closed table stopped the promotion of a former state, behind the fence

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A table was closed when `resync --all` or a rebuild began, and then the source was lost. `promote --source-lost` fenced the replica, and failed
each time with "relation tidemark_retired_... does not exist".

**Cause.** [The former state](a-resync-of-all-tables-left-nothing-to-promote.md) saved its rows as text, and so the storage of a closed table's last whole rows by
its name. The sync then moved that storage. The name led nowhere, or to the sync's own unfinished table.

**Fix.** It is saved by OID, like all other storage.

**Cost.** None.

**Test.** `LastWholeRowsTest.theyComeBackWithTheFormerStateOfACopyThatIsRebuiltFromTheSource`
