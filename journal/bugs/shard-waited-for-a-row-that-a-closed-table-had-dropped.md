# A shard waited for good for a moved row that another had dropped

Fixed. Stop.

**Found by.** Known at format 6, but not traced. The simulation showed it.

**How it showed.** In the simulation (`RESTORES:2416`): a shard was rebuilt from the source during a resync, and the site stood still.
The same could follow when a resync was lost with the queues, after one shard had opened its table.

**Cause.** Shards then disagree for a moment. One has the table closed and drops its changes, until all get the `Close` that starts the
resync over. The other opens the table, and waits at a key update. The rebuilt copy's floor was its snapshot, below that update, so the
gate did not take the row for gone.

**Fix.** That floor is now the LSN of the `Close`, so the gate rebuilds a shard that waits below it. A copy that drops a moved row
says so (`LoseHandover`), and a shard that needs the row closes the table by itself.

**Cost.** A copy that is rebuilt while a table is closed opens one commit later.

**Test.** `SimulationTest.aSeedThatFoundABugKeepsEveryPromise`, which shows the floor only in the simulation's own rebuild, and
`ReplayTest.aCopyThatAwaitsAResyncLetsNoOtherShardWaitForAMovedRow`. `RESTORES:5889` and `10793` take the second way. They failed `CatchesUp`
for as long as the simulation's copies ignored `LoseHandover`, and could close no table by themselves.
