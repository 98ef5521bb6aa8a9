# An independent test of the tail, and of reading from a keeper

It tests [what a tail can give](the-whole-tail.md) and [capture on its keeper's node](reading-from-a-keeper.md). The tester wrote neither, but has worked on the keepers.

## What was run
[`tails.py`](../it/tables-check/tails.py) has one node with all roles, and real tables that an ordinary role owns. Beside writers and bursts of DDL, the keeper's walsender is frozen and ended, the queues fill, the node is killed into a backlog, the source crashes, and the replica loses its power.
Each read is judged by totals that the same transactions keep. Then full queues hold capture back while some twenty tables are rewritten in as many ways, the source is lost, and every table of the promoted database is compared.

| | |
|---|---|
| Runs | Two on PostgreSQL 18, before the fixes below, and one on 15 at `98fe3d43e` |
| Faults | 20, with 27 turns of the decoder to its keeper |
| Reads | 3,931, and none was wrong. No table was resynced |
| Right in both runs that promoted | Rewrites amid other changes, twice in a transaction, rolled back, redone, prepared, of the key, with a serial column, of partitions, begun before the tail, and after `VACUUM FULL` of the table or of catalogs; `CLUSTER`; `TRUNCATE`; `CREATE TABLE AS` with a later key, without one, and swapped in |
| Right in the last | `SET UNLOGGED` and back; values of `jsonpath`, `tsquery`, `pg_snapshot`, `int2vector`, and `jsonb` 298 levels deep |

[The random disasters](keepers.md#disasters-on-real-processes) ran on the same code, and in most of them capture shared a node with a keeper.

## Findings

| Finding | |
|---|---|
| A planned promotion stalled when the decoder returned to its keeper while the source was closed | [Fixed](reading-from-a-keeper.md#what-went-wrong) |
| With full queues, a promotion could not name or pass a table that the tail had closed | [Fixed](bugs/a-promotion-could-not-pass-a-table-closed-at-the-last.md). The cause was older than the tail's new code |
| A rewrite costs a table that has a `regconfig` column, or on 15 a stored generated one | The promotion names it. [The documents](../docs/operating/schema-changes.md#new-rows-from-the-wal) list both. `check` does not |
| The `jsonpath` `(exists($.*)).size()` closes its table | PostgreSQL 18 prints it as a text that it cannot read again, so no decoder could carry it |

## Not covered
A revert that splices a keeper's stream; a spare's reading, but in the disasters; `cube` and `lquery`; rows beyond the heap; shards; `versions`. Nothing was timed.
