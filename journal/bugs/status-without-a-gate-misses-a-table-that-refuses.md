# While no gate answered, the status could miss a table that refused

Fixed. Status.

**Found by.** A test of [the gate's own status](new-gate-does-not-yet-name-a-table-that-refuses.md).

**How it showed.** A table refused behind a stalled shard, and `run` was killed. The status said `down`, gave the server's LSN, and named no closed table. The metrics counted none.

**Cause.** Without a gate, the closed tables are those of the last post. That can be a second old, or come from a gate that was still starting. To know more, the command would have to ask every shard through the head, and any of them may hang.

**Fix.** It says that it does not know. The text has a line for that, the JSON has `closed_is_known`, `tidemark.closed_tables` gains a row with the cause `unknown`, and the metrics give no count of zero.

**Cost.** A query that takes any row of that view for a closed table now also fires while Tidemark is down.

**Test.** `StatusWithoutAGateTest`.
