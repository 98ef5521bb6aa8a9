# An upgrade soon after a switchover resynced every table

Fixed. Stall.

**Found by.** An independent test of the operator's tools.

**How it showed.** The last release switched over, made a cut-off, and was upgraded at once. Capture said that the catalogs had changed without a report, and resynced all tables. They gave 55000 at the cut-off.

**Cause.** An event trigger counted as untouched if the transaction that made its function was the last to write it. An upgrade replaces that function, so the triggers seemed to have been off.
That closes what is newer than the slot's `catalog_xmin`, if the triggers are too, as they are just after their installation.

**Fix.** They are compared with the installation's constraint `anchor`, which no upgrade writes. The trigger's own dependency would not do: a trigger that was dropped and made again has a new one.

**Cost.** Not measured.

**Test.** `SourceLookTest.newBodiesOfTheTriggersFunctionsAreNoLapse`
