# What a table's view costs

## The problem
On a single server a look-up by key took 131 µs with a kept plan, against 3.4 in a plain table. The aims were twice the look-ups of the first release (`c980b8b9`), and scans within 1.5 times a plain table's. **Both are missed.**

All times are from inside the server, on PostgreSQL 18, the least of many short samples on a very busy machine ([`cost.py`](experiments/views/cost.py)). Two runs differ by up to a third.

## The limit
| | Look-up, kept plan | With planning | `count(*)`, for a row |
|---|---|---|---|
| A plain table | 2.6 to 4 µs | 10 to 14 µs | 26 ns |
| The current rows and undo, with no test | 4 | 27 to 38 | 51 |
| With a guard of one query | 15 | 55 | 63 |

So no view of two tables with a guard counts rows within 1.5 times. A query that does more with each row can come near that.

## Each change
| | Kept plan | With planning |
|---|---|---|
| Before | 160 to 210 | 300 to 325 |
| One query in place of the guards' eight (`all_clear()`), and the LSN looked up only for a version that is newer than the plan, or replaced | 72 to 110 | 168 to 250 |
| The tags tested in PL/pgSQL | 36 | 151 to 184 |
| Seven calls in the row's test, and not ten; no SQL function for the planner to try to inline | 31 to 36 | 135 to 160 |
| Each bound in a condition of its own again, which always looks the LSN up | 39 | 132 to 142 |
| [The check of cursors](cutoffs.md#cursors); the view without its part of that took 41 and 138 in the same run | **42** | **149** |
| The first release, which had no tags | 45 to 59 | 116 to 121 |

With a kept plan that is about 1.3 times the first release's look-ups. With planning it is 0.8 times: each subquery in the view costs the planner about 15 µs, and cut-offs 12.
In a profile no function has more than 4%: the time goes to walking and copying the view's expressions.

| Times a plain table | Now | First release |
|---|---|---|
| `count(*)` | 5.8 | 4.9 |
| `sum` of a `numeric` | 2.7 | 2.6 |
| `LIKE` | 1.7 | 1.6 |
| `GROUP BY` | 1.8 | 1.8 |
| A hash join with `GROUP BY` | 1.6 | 1.6 |

## What each part costs
[`parts.py`](experiments/views/parts.py) leaves one part out of the view at a time. The least of 120 samples, on the busy machine; the first release took 52 and 129 µs there a minute earlier.

| The view | Kept plan, µs | With planning | `count(*)`, ns for a row |
|---|---|---|---|
| Whole | 47 | 157 | 143 |
| Without the check of cursors | 46 | 144 | 130 |
| Without the tags | 35 | 123 | 111 |
| Without the index condition for old snapshots | 44 | 157 | 144 |
| Without the two bounds | 31 | 127 | 107 |
| **The guard alone, which hides no row** | **18** | **68** | **81** |

Twice the first release's look-ups is 64 µs with planning, and 1.5 times a plain table's count is 34 ns. **A view that tests no row at all misses both.** With a kept plan the goal is 26 µs, which leaves 8 for bounds and tags that cost 27.

The planner's three calls take 26 µs together: `floor()` 12, `is_cursor_planning()` 8 and `is_long_transaction()` 6. One function for all would save perhaps 10, and was not built.
Bounds and tags in one test, by `width_bucket()` over an array, would save two subqueries, and by estimate cost a scan a quarter more. Not built.

## On a machine of its own
One run of [`quiet.sh`](experiments/views/quiet.sh) on 32 cores, each pair of servers on two of them, while the bench ran on 24 others. Every time was about twice the best on the shared machine, so only the ratios count.

| | Plain table | First release | Now | |
|---|---|---|---|---|
| Look-up, kept plan | 4.3 µs | 103 | 85 | 1.2 times the first release's rate |
| With planning | 23 µs | 290 | 342 | 0.85 times |
| `count(*)` | 1 | 4.3 | 5.9 | |
| `sum` of a `numeric` | 1 | 2.4 | 2.8 | |
| `LIKE`; `GROUP BY` | 1 | 1.6 | 1.9 | |
| A hash join with `GROUP BY` | 1 | 1.4 | 1.7 | |

## Wrong guesses
- The guards were thought to be the cost. More than a third was PostgreSQL finding the C function behind an alias in `LANGUAGE internal`: it compares the name with those of all built-in functions in turn, for each call in each scan of each execution.
  That takes 0.8 µs for `int8le`, which is early in the list, and 10 for the test against a multirange. The aliases exist for their [low cost](what-views-answer.md).
- PL/pgSQL takes 0.7 µs for a row, against 0.2. So a tag below all hidden ones is settled by one comparison. Rows of an open large transaction still pay that.
- Both bounds were tested in one condition, so that most rows needed no LSN. But its calls' costs add up, and a reader's function of the lowest cost was then shown unpublished rows (`HiddenRowsTest`).
- The first short way took only rows with a positive `_tm_from`. Those of the initial sync have a negative one.

## Not tried
A view without the subqueries for tags, replaced while a table has any. That would take the view's lock for each large transaction.
