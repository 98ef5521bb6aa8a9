# `promote` beside stopped nodes replicated a table that their file excludes

Fixed. Security.

**Found by.** Fixing [the same for `run`](promotion-beside-a-stopped-run-takes-an-excluded-table.md).

**How it showed.** A file that lists its nodes got an `exclude` while they were stopped, and the source then got that table. The promotion's drain brought its rows to the replica.

**Cause.** Nodes that run inside a command [keep the source's selection](promotion-dropped-a-table-by-an-old-selection.md), since the command's file need not be capture's. Only `run` records a selection to compare the file with.

**Fix.** Before it starts any node, a planned promotion asks the source which tables it selects. It refuses if the file does not select one of those, and the site lacks it (`SelectionCheck`). So does its dry run.
Going by the file instead once dropped a replicated table, so a table that the site has stays.

**Limits.** The check is made once. What is created during the drain, or was created and dropped again before it, follows the source's selection.

**Cost.** Two queries of the source's catalogs, before its writers are stopped.

**Test.** `SelectionChangeTest.aPromotionThatRunsTheNodesDropsNoTableThatItsFileExcludes`
