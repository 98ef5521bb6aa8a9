# After the first reload, a restart ignored an edit of the sites or nodes

Fixed. Stop.

**Found by.** A reading of the merged code; [the merge](../merging-growth.md).

**How it showed.** An operator who followed a hint such as "take it out of the configuration" and restarted got the old sites, and one line in the log.

**Cause.** The record of the sites overrides every file, so that a node with an old file undoes nothing. Nothing told an old file from an edited one.

**Fix.** The data directory remembers what the file had when it last agreed with the record (`FileEdits`). `run` takes an edit up. A cluster's node exits with 2 and names the command. [The options](../merging-growth.md#an-edited-file).

**Cost.** A cluster's node that crashes between an edit and its reload stays down until the reload.

**Test.** `ReloadTest.aRestartOfRunTakesUpAnEditedFileAfterAReloadToo`, `NodesTest`
