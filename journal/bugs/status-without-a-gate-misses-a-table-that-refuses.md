# While no gate answers, the status can miss a table that refuses

Open. Status.

**Found by.** Developers or testers of this round's fixes; which of them was not recorded.

**How it showed.** A table refused behind a stalled shard, and `run` was killed. The status said `down`, gave the server's LSN, and named no closed table.

**Cause.** Without a gate, the closed tables are those of the last post. That can be a second old, or come from a gate that was still starting.

**What was tried.** [A gate's own status](new-gate-does-not-yet-name-a-table-that-refuses.md) now has no LSN before it has looked. Without a gate, the command would have to ask every shard through
the head, and any of them may hang. That was not built.

**How to avoid it.** While the state is `down`, take the list of closed tables for incomplete.

**Test.** `status_without_a_gate_misses_a_table_that_refuses` in [it/known-issues](../../it/known-issues), expected to fail.
