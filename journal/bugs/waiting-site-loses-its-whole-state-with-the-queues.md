# A waiting site is promoted without its closed table if the queues were lost during the wait

Open. Lost data.

**Found by.** A tester of an attempt at [a second site that waits with the first](second-site-waits-with-the-first-after-new-queues.md).

**How it showed.** A site waited for a closed table, and had applied beyond the closing, since another table's new rows had arrived. The data directory was lost, and then the source.
`promote --source-lost` ended at the applied LSN without that table, and not at the last whole LSN, which readers still got. The report said so, and the table's rows were in `tidemark_retired_tables`.

**Cause.** New queues raise `shard.collected` to their start (`Installation.attach`), which is above the published LSN. A promotion goes back no further than that (`ReachableServers.lowestState`).

**What was tried.** Nothing yet. The old row versions are still there, so it may be enough not to raise `collected` on a copy that keeps its rows.

**How to avoid it.** If the data directory was lost during a wait, export the tables with `COPY (TABLE t) TO` before you promote.

**Test.** `waiting_site_loses_its_whole_state_with_the_queues` in [it/known-issues](../../it/known-issues), expected to fail.
