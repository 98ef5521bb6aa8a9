# A waiting site that is filled anew can end without a state in which every table is whole

Open. Lost data.

**Found by.** A developer, while fixing [waiting-site-loses-its-whole-state-with-the-queues](waiting-site-loses-its-whole-state-with-the-queues.md).

**How it showed.** During `resync --all`, one table turns out to be unreadable, and is closed. The source is lost before it opens. `promote --source-lost` ends at the new state without that table,
and says so. The table's last whole rows are in `tidemark_retired_tables`. From reading, the same holds if a table is altered while it is copied, or if one of several shards is rebuilt for want of frames during a wait.

**Cause.** The copy is emptied before it is known that the new state has a closed table, and its former state is dropped once the new one is complete.

**What was tried.** A copy is [no longer emptied if a table is known to be closed](rebuild-took-a-waiting-sites-whole-state.md). That cannot cover what shows only during the sync.
Nor can one of several shards be left behind its queues: the others may wait for it, and hold up the resync that it waits for.

**How to avoid it.** Keep a second site that waits, or export the tables with `COPY (TABLE t) TO` before `resync --all`.

**Test.** `waiting_site_is_filled_anew_without_a_whole_state` in [it/known-issues](../../it/known-issues), expected to fail.
