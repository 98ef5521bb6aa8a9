# `promote` dropped a replicated table after `exclude` had been changed

Fixed. Lost data.

**Found by.** A tester of the operator's tools.

**How it showed.** A table was taken out of `exclude` while `run` ran, and was loaded. `verify` then called it different. With `run` stopped, `promote` and `resync --all` dropped it from the replica, and exited with 0.

**Cause.** Commands take the selection from the data directory, where `run` wrote it only at its start. A command that runs the stopped nodes itself then gave that selection to the source.
In a cluster the same happened if the command's file was not the one that capture had gone by.

**Fix.** `run` records a new selection before it uses it (`ReloadedSelection`). Nodes that run inside a command never change the selection of an installation on the source.

**Cost.** An edit of `include` or `exclude` made while the nodes are stopped takes effect when they are started, and not in a promotion. In a cluster, `resync --all` makes a new installation, which goes by the file of the process that runs capture.

**Test.** `SelectionChangeTest.laterCommandsGoByTheSelectionThatWasLastInForce` and `aPromotionThatRunsTheNodesDropsNoTableThatItsFileExcludes`
