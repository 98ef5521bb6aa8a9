# The differential fuzzer

**The problem.** Every defect in schema tracking had been found from outside, by DDL that the tests did not have. Hand-written cases
show only that those cases pass. [`tidemark fuzz`](../docs/internals/fuzzing.md) draws the DDL at random, and needs to know the right answer to
every read while transactions overlap.

## Knowing the right answer

These were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| A model of PostgreSQL's DDL | It would repeat the product's own misunderstandings |
| Compare only when all is quiet | Misses whatever is wrong for a moment, or is repaired by the next copy. Most findings below are of that kind |
| An exported snapshot for each commit, read later | `TRUNCATE` and rewrites are not MVCC-safe, and names are looked up outside the snapshot |
| The same statements on a second source without Tidemark | Timeouts, deadlock victims and random defaults make the two diverge by themselves |
| **Statements overlap, commits take turns** | After each commit the fuzzer reads all tables, between two readings of the WAL position |

A statement that waits inside a transaction is left waiting, since it commits nothing when it wakes. One that would commit is
cancelled. `CONCURRENTLY` commands may wait on, because they have by then made the one commit that readers can see. The price: two commits
never race each other, and a table that is locked against readers cannot be recorded. That left 4 to 6% of the answers uncompared in
runs on the new design.

Harm to the source is recognised by its context. With `log_lock_waits` and a `deadlock_timeout` of 15 ms the server logs each wait with
the functions that it happened in; errors carry the same. A shorter wait goes unnoticed.

## On `995185f`

With PostgreSQL 15 on both sides, `./tidemark fuzz --seed 1 --postgres V15 --timeout 40 --launcher OLD/tidemark`. Every round ended in
a finding: 12 of 12 after 1,590 statements in all, and with `--reads-only` 8 of 8 after 2,713. Timing can change which finding a seed meets first.

| Seeds | Finding |
|---|---|
| 1, 5, 7, 10, 11 | DDL waits for an unrelated transaction, in `ALTER PUBLICATION` |
| 3, 6, 8, 9, 12 | The user's audit trigger fires for Tidemark's `CREATE TYPE` and `ALTER PUBLICATION` |
| 2; 1 with `--reads-only` | A committed table is unknown on the replica |
| 4; 3 with `--reads-only` | A table stays closed while an unrelated transaction is open |
| 5 with `--reads-only` | A wrong answer: 69 rows where the source has 50 |
| 7 with `--reads-only` | A wrong answer: no rows where the source has 2 |
| 6 with `--reads-only` | The replica stops: the event trigger failed in `DROP TABLE` |
| 8 with `--reads-only` | The replica stops: a schema change names a column that does not exist |

The versions are pinned because a replica on 18 mostly ends in the first finding below, which hides the others.

## Found since

`past-findings.log` replays those that a few statements can show.

| Finding | Cause | Fix |
|---|---|---|
| **A closed table answered as empty** on the nullable side of a `LEFT JOIN`, on replicas from 16 on. Also on `995185f` | The planner merges a lone `WHERE` into the outer join's condition, which is tested only for rows that match. So no guard ran | A semijoin in `view.sql` that the planner drops, but that keeps the two apart. |
| A child kept a column's old name | The renaming transaction's snapshot was older than the parent's first child, and the trigger trusted `relhassubclass` | In an old snapshot every locked table is examined |
| A table was unknown while it existed | An old snapshot still saw a table that its transaction had dropped. That came back under a former name, and displaced the name's owner | Only relations that the latest catalog has are described |
| `SET UNLOGGED` failed on `"a""b"` | Removing comments put a blank after each quoted piece | Quoted names are kept as they are |
| A head lost the view of a parent without partitions | It skipped the catalogs in which the parent was closed for a changed type, and dropped the view with the old type | `CatalogDiff` counts such a parent as changed |
| A head could not give a view the name that a type had had | It renamed views before it retired types | Names are claimed last |
| A head denied a renamed table a moment before the LSN of the rename | It changed its views in one transaction, and published in the next | One transaction does both, unless the head has a table in quarantine or drops more tables than one transaction can lock |
| `verify` called a parent with an unlogged partition different | Only the replica counts that partition as a member | It is called closed |
| The replica stood still during an open `ALTER TYPE` of a composite | PostgreSQL's walsender locks the type to print a value | None; [documented](schema-changes.md#what-holds-the-replica). The status does not name the lock |

## Old snapshots, and DDL that the first version did not draw

`--seed 72015` had left a table unknown just after its `SET LOGGED`. The transaction's snapshot was older than a `DROP k, ADD k`, so it showed
two columns named `k`, and the replica could not create even the closed stand-in. The class is a trigger that reads the catalogs in an old snapshot.
The defence was to close a *known* table whose last change the snapshot had missed. That says nothing of a table or type that the replica does not yet know, or that
the snapshot cannot see. So each read in the trigger was gone through with that question, and a short replay was written for each doubt.

| Finding | Cause | Fix |
|---|---|---|
| A table was unknown after `SET LOGGED` | Two columns of one name | The later one counts |
| The same, after a rollback to a savepoint | Of two versions of a row, the one without `xmax` was taken. A rolled-back update leaves an `xmax` too | The one that the transaction wrote is taken |
| A table lost its name to one that had become unlogged | The snapshot showed that one as logged, and under its former name | A row counts only if the latest catalog has the same name and persistence |
| **Wrong values** after `DROP ATTRIBUTE`, `DROP COLUMN` or `CREATE OR REPLACE VIEW` | The snapshot saw neither the composite type, nor the column that uses a row type | In an old snapshot the row type of every exclusively locked relation is reported |
| **Wrong values** when a table changed while the first column of its row type was uncommitted | No snapshot shows that column | The table with that column is copied after its commit |
| **A missing column** after DDL in a function that `REFRESH MATERIALIZED VIEW` called | PostgreSQL lists no commands during a refresh | Its end examines every locked table |
| A table answered after a `_RETURN` rule had made it a view (15) | The command names only the rule | It counts as a drop |
| Partitions did not follow their parent into or out of `exclude` | A rename does not lock them | They are examined too |
| A table was unknown after it had joined and left an extension in one transaction | Its version did not change | `ALTER EXTENSION` forgets what has been reported |

The comparison of the catalogs is there to repair such misses within a second, which is why only a check of every read shows them. Of the nine, random
rounds met the first and the `_RETURN` rule, and hand-written replays the rest: at some ten steps a second, a case that needs three statements in order on one table is rare. Hence
most rounds now favour two tables.

With `--copies 2`, which brings a second head, the active head denied a table before the LSN at which its schema was renamed (`--seed 3400` with
`--shards 2 --change-exclude`). The thread that has a spare head follow early also did so on the active one. It now leaves that head alone. The cause was
found by reading; a spare, which refuses all reads, still gives 42P01 for the old name in that moment.

## Objects in odd places, and names in values

Some 150 more lines of DDL were written by hand, for what the generator does not draw. Two were findings.

| Finding | Cause | Fix |
|---|---|---|
| **A wrong value** in a `regclass` column | The object was renamed while the column's transaction was open, so the rename closed no table. The comparison had no earlier digest to compare with | The catalog remembers the last transactions that renamed or dropped anything. A snapshot that missed one cannot add such a column without a copy |
| **The replica stopped** after a column had been given a temporary type | The source prints such a type without its schema, as it does one in `pg_catalog`. The replica created it, and could not retire it | Such a table is closed as unfit |

For the first, closing every table that gets such a column would have needed no state, but would close the parent of each new partition. The price of the chosen
fix is that a transaction which alters or drops a view, sequence, index or function is now a barrier even on a source that has no such column.

## What the first hours found

| Seed | Finding | Cause | Fix |
|---|---|---|---|
| 1400022 | A table stayed closed | Its key was of a composite type. `ALTER TYPE` drops and adds attributes without rebuilding the source's index, so the rows had become equal and could not be compared. The replica could not build its own index | Such a key counts as none (`is-unreliable-key.sql`) |
| 2310004, 2330018 | `SET UNLOGGED` waited for another table, and deadlocked | In an old snapshot the trigger took the table that once had the name. By hand, the same class then gave four more: a table that had become logged, and for `SET EXPRESSION` a newer table, virtual column or child | `before-ddl.sql` goes by the latest names, and finds children by the locks that it has taken |
| 2400058 | `SET UNLOGGED` failed over a publication | The name was a partitioned table's when the trigger looked, and passed to a published one while the command waited | The trigger locks first and decides afterwards |
| 2430005 | `DROP CONSTRAINT` waited without limit | Before 18 an open `GRANT` holds the table's row in `pg_class` without any lock, and Tidemark set a replica identity there. Its own connection would have waited too, with the table locked | A timeout of 5 ms, after which the table is unpublished and closed. The handler for error class 55 had also taken lock timeouts to the last resort |
| 2520005 | `REINDEX CONCURRENTLY` waited for an unrelated transaction | The walsender was waiting for that transaction's lock on a composite type, and held the snapshot that it had taken to open a catalog for the first time | Capture ends a decoding session that waits and is waited for (`end-blocking-decoder.sql`). A `lock_timeout` on the walsender would restart it again and again when no one waits |
| 2520014 | A table stayed closed | `SET SCHEMA` of a range leaves its multirange behind. The replica created the multirange's constructors in the range's schema, where another multirange's had their name | Such a multirange is created under a name of its own, and then moved with its constructors |
| | The physical decoder stayed off: "a publication has been altered" | PostgreSQL 15 leaves a table in its publications when a `_RETURN` rule makes it a view | Only a partitioned table in a publication is an obstacle |

For the composite key, the other choice was to distrust it only once an attribute had been dropped. That spares healthy tables `REPLICA IDENTITY FULL`, but makes
`ALTER TYPE` change the identity of tables that it has not locked, and misses an added attribute of `json`.

**With physical decoding the fuzzer had mostly tested the walsender.** Its DDL makes the decoder give up every few statements, and the pause before the next try doubled
to tens of seconds. There it now stays at 0.1 s; the summary counts the takeovers, and a difference in the decoder's audit is a finding.

## False alarms

- A serializable transaction that is already doomed fails at its next read, which may be in Tidemark's trigger. It could not have committed.
- A name that has gone can come back as a composite type's, and then gives 42809 and not 42P01. It is judged like any unknown name.
- PostgreSQL can corrupt its own catalog: `INHERIT` beside an open `ALTER COLUMN TYPE` appears to be one way. Such a round is abandoned. Types and
  schemas are dropped only when the other sessions are idle, for the same reason.
- The last commit of a `DETACH CONCURRENTLY` that has waited is not recorded. Under `--change-exclude` it can bring a partition into the selection, so there
  the command is cancelled when it waits, and left to `FINALIZE`.
- `ALTER TABLE p SET UNLOGGED, ADD PRIMARY KEY (k)` on a partitioned table leaves the partitions' indexes as empty files, and the next `UPDATE` fails with XX001
  (`--seed 1100026`). Without Tidemark that happens on 15 and 17, and with `SET ACCESS METHOD` in place of `SET UNLOGGED` on 17, 18 and 19. Neither is drawn
  among other actions on a partitioned table any more.
- A restarted node found its port taken for a minute (`--seed 2130007`), on a machine whose ephemeral ports included the default range. That range now avoids them.
- With a timeout of 20 s, restarts on starved cores looked like stops. The default is 60 s.
- `pg_locks.waitstart` can apparently stay null throughout a wait, which hung the fuzzer once.

## Long runs

Each ran on a machine of four cores, with `--seconds 3600 --postgres V15,V16,V17,V18,V19`.

| Commit | Options | Rounds | Abandoned | Statements | Kills | Reads compared | Findings |
|---|---|---|---|---|---|---|---|
| `13da2911` | `--seed 2410000 --shards 2` | 59 | 2 | 84,098 | 626 | 746,854 | **None** |
| `13da2911` | `--seed 2400000` | 72 | 2 | 103,474 | 716 | 1,793,301 | One, 2400058 |
| Just before `11656bb0` | `--seed 2530000`, with physical decoding (2,271 takeovers) | 72 | 1 | 103,891 | 810 | 1,868,003 | **None** |
| `d2027c55` | `--seed 3100000` | 68 | 0 | 99,674 | 725 | 1,814,718 | **None** |
| `d2027c55` | `--seed 3110000 --shards 2` | 52 | 1 | 73,863 | 534 | 682,602 | **None** |
| `d2027c55` | `--seed 3120000 --shards 2 --copies 2` | 43 | 1 | 62,147 | 444 | 625,098 | **None** |
| `d2027c55` | `--seed 3130000`, with physical decoding; stopped after 55 minutes | 66 | 0 | | | | [Three, since fixed](experiments/fuzz-findings); one is a missing table |

Other runs were stopped early to take up a fix; their findings are all listed above. None of those was a wrong answer. About one round in sixty had a finding, each time a
statement that failed or waited on the source or a table that stayed closed, so more of those kinds are to be expected.

Earlier, on `df8a7c9`, five runs of 16 minutes made 84 rounds and had one finding, `--seed 72015`. One hour on `cc7910b`, on two shards, had one in 47 rounds
(`--seed 47041`). It looks like a false alarm that has been removed since, in which the fuzzer missed the commit of a `DETACH PARTITION FINALIZE` that had waited.
The workload has changed, so those seeds now draw other steps.

## Not covered

Commits that race each other, reads of a spare head, `include`, a Tidemark role that is no superuser, DDL during `resync --all`, promotion,
procedures that commit, users' own publications, and DDL that fires no event trigger.
