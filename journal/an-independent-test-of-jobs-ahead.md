# An independent test of jobs prepared ahead, and of a returning replica

It tried to break three changes: a backlog's jobs are [prepared two ahead](near-misses.md), six large transactions are written early where three were, and a silent session is replaced when the replica can be reached again.

**Method.** [`trial.py`](experiments/jobs-ahead/trial.py) runs `tidemark run` on real tables, from PostgreSQL 18 with default settings, so with only 8 worker processes. An ordinary role makes skewed transfers and a new column every two seconds.
Eight sessions run transactions of 500 to 30,000 rows, with savepoints, updates, aborts and later deletes. An ordinary reader checks in one statement that the balances sum to zero, and that each large transaction is there whole or not at all.
The machine had a load of 80 to 200 on its 32 cores, and the lag reached 90 s. So **the times say little.** Each row is one run.

| Faults | Checked reads | Wrong | All rows equal at the end |
|---|--:|--:|---|
| Eight large transactions; `run` killed twice, two backlogs, two backends or workers ended | 287 | 0 | Yes |
| None large; eight backlogs, with 17 backends or workers ended while they drained | 334 | 0 | Yes |
| Eight large; all packets to the replica dropped for 2 and twice 9 s | 316 | 0 | Yes |
| None large; four cuts of 9 and 15 s, and the replica's processes stopped twice | 296 | 0 | Yes |

After each cut of 9 s or more, apply and the gate both logged the return and connected again. In the last run, commits from within the cut were visible 2.2, 2.3, 5.5 and 8.5 s after its end.
A stopped server was not taken for a cut. The probes of the port left no error in the server's log.

A reading of `Lookahead` found no order of its threads that skips a job, uses the planner from two threads, or waits in a circle. The trial does not count how often a job was two ahead. The three changes altered no existing test.

## Found
**`check` counts too few connections for real tables.** It asks for `apply.connections` and 8 more, and its hint was to lower that setting. But real tables kept 17 or 18 sessions in these runs, whatever the setting, and six early leaders take 12 more.
With `connections = 4` and `max_connections = 16`, the start passed, and Tidemark then took every connection. It went on applying, but no reader or administrator could connect, and neither could its own builder of indexes.
The default asks for 32, which is just enough. `check` now warns below 40, and the hint says that the setting helps only row versions. It does not refuse, since a refusal would also stop a site that runs today.

## Seen, and not traced
- After a kill of `run`, an early leader failed five times in 4 s on one duplicate key, and started again each time. Capture had just read again some WAL that the queues already had, so it probably sent ahead the rows of a transaction that had committed before the kill. Nothing of it became visible.
- A server that preloads `tidemark.so` by its full path, from outside `dynamic_library_path`, gets the layout `tables`. The first sync then repeats `could not access file "tidemark"`, with no hint.
