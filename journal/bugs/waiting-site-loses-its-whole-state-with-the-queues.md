# A waiting site was promoted without its closed table if the queues were lost during the wait

Fixed. Lost data.

**Found by.** A tester of an attempt at [a second site that waits with the first](second-site-waits-with-the-first-after-new-queues.md).

**How it showed.** A site waited for a closed table, and had applied beyond the closing, since another table's new rows had arrived. The data directory was lost, and then the source.
`promote --source-lost` ended at the applied LSN without that table, and not at the last whole LSN, which readers still got. The report said so, and the table's rows were in `tidemark_retired_tables`.

**Cause.** New queues raised `shard.collected` to their start (`Installation.attach`), which is above the published LSN. A promotion goes back no further than that (`ReachableServers.lowestState`).

**Fix.** Only a copy that has just been filled gets that floor. One that keeps its rows keeps its old row versions too. [A rebuild](rebuild-took-a-waiting-sites-whole-state.md) and
[the choice of a copy](promotion-chose-a-copy-without-the-whole-state.md) lost the same state in other ways.

**Cost.** None.

**Test.** `WaitingSiteTest.aServerKeepsItWithNewQueues` and `shardsKeepItWithNewQueues`.
