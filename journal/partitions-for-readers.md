# Partitions for readers: exclusion, JIT, and the daily roll

## The problem
One day's total of 90 partitions took 144 ms against the source's 3, and one query 18 s, nearly all of it in JIT. `ATTACH PARTITION` ended the parent's readers, and all tables waited 6 s.
The limit is the source's own time, which does not grow with the partitions that a query does not read.

## Exclusion

| Option | |
|---|---|
| A real partitioned table over the storage | The only one that prunes at run time, and locks only what is read. A partition cannot have children by inheritance, so `versions` would have to be partitioned by `_tm_to`. Columns could then be altered only through the parent, and each write would check the bound. Not built |
| The same by writing `pg_inherits` | No dump of the replica could be restored. Not built |
| Checks on the storage | A scan and an exclusive lock at each attach. Not built |
| **Each branch of the union carries its bound as a column** | The planner excludes branches, after it has locked and opened them |

The bounds are in the catalog, and not taken from the definitions, because a stale one would hide rows. A plan with no branch has no guard either, so one branch cannot be excluded.

Processor time of the backend with planning, PostgreSQL 15, 90 partitions, a million rows; the mean of 10, in one run on a busy machine. "Before" is elapsed time, from an earlier test of the same sizes with list partitions.

| ms | Source | Before | Before, without JIT | With exclusion too |
|---|---|---|---|---|
| One row by key | 0.2 to 0.4 | 38 | | 25 |
| One day's total | 1.9 | 144 | | 28 |
| That for each of 1,000 accounts | 1.2 | 18,317 | 265 | 28 |

What is left is planning, 0.28 ms for each partition. The goal of three times the source's time needs the first option.

JIT is turned off by a setting of the database. Setting it from a function that the planner calls would spare plain tables, but `SET` fails during a parallel query.

## Pruning
At 1,095 partitions, a look-up through the parent takes 204 ms against the source's 0.03, and one day's total of 100,000 rows 282 against 6.7 (PostgreSQL 18, a busy machine). [`pruning.py`](experiments/views/pruning.py) compares layouts, with a simpler view and 10,000 rows:

| ms | Look-up | One day | |
|---|---|---|---|
| The source | 0.03 | 1.2 | |
| The union | 99 | 108 | Kept |
| A second, partitioned parent for each table, written into `pg_inherits` | 0.14 | 1.9 | It leaves the storage and all writes alone. But it takes a superuser, no dump of the replica could be restored, and `pg_upgrade` would fail. Refused |
| `versions` partitioned by `_tm_to`, and itself a partition | 0.14 | 1.9 | The right one. Not built |

The last needs these changes. Columns are altered through the top parent, and no longer for each member. A partition is attached with a scan, unless it is empty, and detached `CONCURRENTLY` after its LSN is published; until then the view hides it by `tableoid`.
A resync's new storage cannot be attached beside the old, so a waiting site needs the union meanwhile. A promotion and a switchover detach and attach where they now change inheritance. Stored partitions need a scan each to convert.
The view would then never be replaced, which would also end the work for each partition, and the wait under a user's own view.

## A tree of groups
The partitioned layout touches every kind of schema change, the resync and the promotion, and was again too much for the time. What was built leaves the storage alone (`PartitionGroups`, `groups.sql`).

About six neighbouring partitions form a view. Above those is a tree of SQL functions with 16 branches each, which the planner inlines only where it cannot exclude their ranges.
But a subquery that is planned late gets no index probes from a join, and no ordered scan: a join could then read years of rows. And the planner flattens before it knows any condition.
So the root has both ways, and chooses by the words of the statement. It takes the tree only for one that can use neither a probe nor an order. The rows are the same either way.

1,095 partitions, PostgreSQL 18, with planning; the least of 8 on a very busy machine ([`parent.py`](experiments/views/parent.py)). The flat union's figures are from the same view, with a join that makes it take that way.

| ms | Source | Flat union | Tree |
|---|---|---|---|
| A look-up by key | 0.02 | 184 | **4.6** |
| One day's total, 100,000 rows | 9.3 | 251 | **34** |
| A month's total, 3,100 rows | 1.3 | | 13 |
| All 210,000 rows | 42 to 88 | 493 | 437 |
| Locks for one day | | 5,683 | 75 |

**The goal of three times the source is still missed.** Each level reads its 16 branches from the catalog for each plan, and the check for `ONLY` took up to 2 ms, as it looks at every function of the database.
A row passes two more subquery scans: in one sample the day's execution took 62 ms against 42. So beyond about a million rows the tree is the slower way, by up to a half. Only the partitioned layout ends both.

The check for `ONLY` now searches texts only if the word is in one of them, and keeps its plans: 0.95 ms became 0.45 by the first, and 0.24 by both. That is saved for each plan of any parent, also a small one.
A look-up went from 4.7 to 2.7 ms by that, in one session on the busy machine. The scan of the functions had been blamed, and is the smaller part.
What is left is mostly the tree: its two levels are 300 kB of node text, which each plan parses anew. A view of one partition takes 0.17 ms, which is already six times the source's look-up.
In [the run beside the bench](cheaper-view.md#on-a-machine-of-its-own), a look-up took 8.5 ms for the source's 0.09, one day's total 74 for 34, and that day in a join 192 for 16.

A roll now makes 18 functions anew, and keeps 178. Two rolls took 1.4 and 0.75 s from the source's statement to the reader, where 1.4 to 2 s had been measured before.

The tests of partitions, large schema changes, promotion and the upgrade were also run once with groups for every parent of two partitions: 40 tests, all passed.

### Whether the groups stay
The groups were built beside some 320 fixes, many of them to rights. They begin at 48 partitions, so the tests of those fixes hardly reached them. And a group's view and function are granted to `PUBLIC`: only the lack of `USAGE` on `tidemark_data` keeps roles out.
We decided beforehand to remove them unless the tests passed with groups for every parent of two partitions.

**All 150 passed,** in one run with `FEWEST_MEMBERS = 2`. They were the classes of `reading` and `security` that make a partitioned table on a single server, with `RandomRightsTest`, `ReadersGrantsTest` and `LastRevokeTest`.
We did not count how many of them formed a group. A parent with row security or a grant on a column never has one, and neither has a head.

So they stay: a look-up takes 4.6 ms and 75 locks, and not 184 ms and 5,683. `PartitionsTest` now has a role with one partition try every group by name and by OID, and then gain and lose the parent under a prepared statement.
It fails if `tidemark_data` is opened to `PUBLIC`.

## The roll
This is a single server's; [behind heads](rolls-behind-heads.md) it is much the same.
If a reader holds a parent's view while no storage changes under it, the view is renamed in `pg_class` and left to that reader, and a new one takes its name and grants (`parents.sql`).
A user's own view would go on with the old one, so then the change waits as before.

The new view is there before its commit is published. It refused every reader until then, and older snapshots for good: 36 reads in a run of the bench on `core`, 32 of them at the roll and 4 at `ADD COLUMN`. Now the same run has none of 6,179.
The view shows each member only for the LSNs at which it was one (`Attachments`).

| For a member that has left | |
|---|---|
| Keep its branch | The view would rest on storage that is swept, or altered without it |
| A small view in between, replaced before the sweep | Every reader of the parent locks that too |
| Replace the parent's view in the publishing transaction | Older snapshots would still be refused |
| **A function that finds the storage when it runs** | Only a reader below the member's last LSN calls it, and only if the bounds do not exclude it. It reads the whole partition, with no index |

Readers of the old view have a dropped partition's storage locked, so that is set aside only when they are done.

After `ADD COLUMN` the planner refuses a query that uses the new column below its LSN (`AddedColumns`). Showing the default there, as PostgreSQL does for an old snapshot, would give new readers nulls where the same transaction has filled the column.

## The exact rules

The manual has the main cases. These are the finer ones.

A condition that compares the partition key with constants scans only the partitions that can match. That holds for ranges and lists of integers, `numeric`, `date`, timestamps and `uuid`, and for lists of text.
A parameter of a generic plan, `current_date` or a join excludes none, so index the key. Each query of the parent still plans and [locks all partitions](bugs/readers-of-a-parent-fill-the-lock-table.md): name the partition where that matters.

On a single server, creating, attaching, detaching or dropping a partition neither waits for the parent's readers nor refuses them. Older snapshots and cut-offs see the partitions of their LSN. The exceptions:

| When | What happens |
|---|---|
| A snapshot is older than the last 100 new partitions, or than the last 4 that left, or than one that left and came back | 40001 |
| A query at an older LSN needs a partition that has left since | It scans that whole partition, or gets 40001 once a dropped one's rows are gone. It always gets that with row security, column grants or virtual columns |
| A `READ COMMITTED` transaction has read the parent before the change | Its next statement may get 40001 |
| A view of your own is built on the parent, or Tidemark's role is no superuser, or the server is a head | The change ends the readers in its way. A head also refuses the parent until the change is published |
