# The bank day on `core`

One run of [`run.py`](experiments/core-day/run.py): 30 minutes at 25,000 transactions a second from PostgreSQL, with the batch, migrations, a stall of 10 s, 198 readers and two pinned reports.
The machine was shared. Tests ran on the same cores in the first two minutes, and from about minute 8 to 21. [The output](experiments/core-day/output.txt) has each minute.

| Goal | Result |
|---|---|
| Right answers | None of 858,086 reads was wrong, and 157 were refused. All rows were equal at the end |
| p99 100 ms | **Missed:** 32 s, where the starved source's own commits took 32 s too |
| No second above 1 s | **Missed, also without the tests.** In minutes 1 to 6 the median was 29 to 45 ms, but the rolls of partitions cost up to 3.3 s. In the last seven minutes the worst was 9.6 s, and in the last two the median was above 1 s |
| Flat memory and threads | The nodes' threads were flat. Their resident memory ended at 520 to 870 MB, at most a fifth above that of the fifth minute |
| Flat disk | The queues stayed below 1.6 GB. **Missed for undo,** which grew steadily to 9.1 GB |

Neither the late lag nor the undo was traced. Our guess is that each table's undo keeps the size that it reached while the table was hot, since only those above 64 MB are compacted.
[A later entry](undo-growth.md) traces both.
