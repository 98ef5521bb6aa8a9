# Merging the work on growth

## The problem

Two lines of work began at format 6. One added `replan`, `reload`, `retire`, `nodes`, compaction and rows beside DDL (`94ff4fc9`). The other fixed some 320 bugs and became format 7 (`04c07c65`).
They were merged as format 8, in 555 files. Where both had fixed one bug, the later fix stayed. The conflicts that git shows were the easy part. The others are places where one side relies on what the other has changed.

## The conflicts that git does not show

| | Conflict | Found by | Mended by |
|--:|---|---|---|
| 1 | [A replan forgot the recorded roles](bugs/a-replan-forgot-the-recorded-roles.md) | Reading | Going by the queues' lineage |
| 2 | [The new commands skipped the check of ZooKeeper's path](bugs/a-copied-file-changed-another-replicators-sites.md) | Reading | Calling it |
| 3 | [`reload --like` compared grantees by name](bugs/reload-like-copied-a-renamed-roles-grant.md) | Reading | OIDs |
| 4 | Both sides loaded `cursors.sql`, and one put its check into every guard | Tests | The later confirmation of cut-offs replaces that |
| 5 | The switchover's steps had moved. The fixes need the reversal's LSN while writes are stopped, and a list of differences afterwards | The compiler | Both are kept |
| 6 | [A reader got 40P01](bugs/dropping-spent-views-ended-a-reader-with-a-deadlock.md) | `grow`, `replan-kills` | Not asking for a lock that another has |
| 7 | [A restart ignored an edited file](bugs/a-restart-ignored-an-edited-file.md) | Reading | [Below](#an-edited-file) |
| 8 | [`retire` succeeded beside a server that was down](bugs/retire-succeeded-beside-a-server-that-was-down.md) | Reading | The gate's LSN as a bound, and exit code 1 |
| 9 | [A retired site's records stayed](bugs/a-retired-sites-records-passed-to-its-namesake.md) | Reading | One list, beside the paths |
| 10 | [Declared indexes outlived a switchover](bugs/declared-indexes-outlived-a-switchover.md) | Reading | The source's identity as the key |
| 11 | Groups of partitions begin at 48 members, so the tests of rights hardly reached them | Reading | See [partitions-for-readers](partitions-for-readers.md) |
| 12 | [A promotion listed Tidemark's own objects as left out](bugs/a-promotion-reported-tidemarks-own-objects-as-left-out.md) | The whole suite | Leaving them out of the definitions until they are removed |

The scenario `reshard` found one more bug, which is no conflict: [`verify` failed on a table that was being dropped](bugs/verify-failed-on-a-table-that-was-being-dropped.md).

### Wrong guesses

- **12 looked like a bug of the remembered direction,** since that is what the test asserts. That code had not changed. The test undoes the promotion's last step, and the last four were now notes of things left out.
  Printing the table of steps showed it at once. Adapting the test would have hidden a wrong report.
- **6 was to be mended by dropping spent views after the commit.** But the transaction that publishes a schema change calls the same function a second time, through `tidemark_data.follow()`.
  `LOCK ... NOWAIT` does not help either: on a view it locks all that is under it, and it refuses foreign tables.
- **The first test of 3 passed without the fix.** The test's source and replica shared a server, so the rename reached the record of grants. The test now holds that record still.

## An edited file

After the first change, a record overrides each node's file. That is needed: a node that was down during a reload has an old file, and must not undo the change. But an operator who edits the file and restarts means something else, and many hints tell them to.

| Option | Verdict |
|---|---|
| Warn in the log | The state before. The edit is ignored |
| Refuse any file that differs | Simple. But `nodes remove` edits no file, and a file that was not copied to one machine would keep that node down after its next crash, months later |
| Always take the file | One old file undoes a change for the whole cluster |
| Compare the file's time with the record's | A copy or an edit of another setting changes the time, and clocks differ |
| Hold the roles back until a reload, and keep running | Keeps ZooKeeper's quorum, but a supervisor shows a healthy process that does nothing |
| **Remember what the file had when it last agreed with the record** | Chosen. A file that has changed since, and still differs, has been edited |

`run` takes the edit up, as it did before there was a record, since it has no one to agree with. A cluster's node refuses. It cannot decide that from its own directory:
a reload may have taken the same edit up while the node was down. So it asks ZooKeeper first, and refuses without an answer only after 60 s, since the edit may be the cure for a lost quorum.
The price is that a node which crashes between an edit and its reload stays down until the reload.

## What was run

Each test of 1 to 3, 6 to 10 and 12 was seen to fail without its fix, and to pass with it. The refusal after 60 s without ZooKeeper, and the removal of a namesake's records by `reload`, have no test.

The scenarios ran once each, at the small size, from PostgreSQL, on four cores of an overloaded machine that other work shared. So they show the promises, and their times mean nothing.

| Scenario | Outcome | Reads checked |
|---|---|--:|
| `grow`: `replan`, `replan-kills`, `copies` | Promises kept | |
| `grow`: `replan-batch` | Promises kept, goals met | 823 |
| `grow`: `replan-wide` | Promises kept. The LSN stood still for 21 to 81 s, against a goal of 5, and look-ups were refused with 40001 | 7,147 |
| `grow`: `reshard-kills` | Promises kept. An earlier run beside a batch of tests was ended by hand, with a lag of three minutes | 20,069 |
| `grow`: `reshard` | Before the fixes, `verify` failed, and all else held. A second run was ended by hand at its third site, to free the cores | 14,336 |
| `failover`: `nodes-rolling`, `restart-beside-dead`, `two-return`, `node-replaced` | Promises kept | 30,722 |
| `failover`: `node-added-and-removed` | **Failed** in that run: `nodes add` had not ended after the scenario's two minutes. Its five nodes then shared four cores with other scenarios, and the new one caught up at about that time. In a second run the command took 71 s; that run was ended by hand during the handover that follows | |

Left to do: `reshard` and `node-added-and-removed` to their ends, and the goals of `replan-wide`, on idle cores.
