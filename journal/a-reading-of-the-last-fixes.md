# A reading of the last fixes

Someone who had written none of it read the changes from `dad63d284` to `e00e1469d`, for races in tests, wrong answers, losses, leaks and standstills. **Nothing was built or run,** so each finding is from the text alone.
The verdicts on the changed tests are in [checking-the-tests](checking-the-tests.md#the-changes-from-dad63d284-to-e00e1469d).

## What it found

| Where | Sequence | Outcome |
|---|---|---|
| `ReplicationDrain` | A promotion copied the closed tables that the status lists, which are the first 100, and then passed all closures. The others lost their last whole rows | Fixed: the status has the OIDs of all |
| The same | A table that closes later in the tail, after the site has been told to pass closures, gets no copy | Open. The manual says that only those are copied which the site still waits for |
| `PlannersTrustTest` | Its first two tests need the physical decoder, and nothing waited for that to take over | Mended |
| The same | There is one index builder. A test left an index to be built, and the next took an old snapshot. The build waits for that snapshot, and the next test for the builder | Mended |
| The same, and `index-code.sql` | A new function had every index built again whose function has the same name in any schema. That led to the same wait | Fixed: the schema counts |
| The same | One test passed only because it ran before another, which leaves a second index out | Mended |
| `RealTablesFailoverTest` | It killed the command at whatever point a poll allowed | Mended, with two injection points |

## What was suspected, and holds

| Suspicion | Why not |
|---|---|
| Older tests expect 42501 where a database is not vouched for | Those that read during a sync, in `OpeningTest`, run on `versions`. With `TIDEMARK_LAB_LAYOUT=tables` they would now get 40001 |
| A slow server makes `ReturnWatch` connect again | It needs a connection that is refused or not accepted, and the kernel accepts for a server that only lacks a processor |
| The triggers' planning once a second upsets `QuickReportsTest` | `CREATE INDEX` does not fire that trigger, and a plain `CREATE TABLE` returns from it at once |
| A batch of a report gets the body of the one before | `_body` is cleared for each |
| `Lookahead` hands out a job twice, since `begin` is skipped after a failure | The count of failures rises only outside `follow`, which makes a new `Lookahead` |
| A job that is prepared two ahead misses staged chunks | The job between stages nothing, and the leader holds the lock while it writes the one before |
| WAL stays unsynced between `WalPump`'s two threads | A claim ends under the lock that adds WAL, and only if there is none. The reader tries to claim after each piece |
| `HeadLease.resume`, `CatalogRevert` or another split has changed an order | Each has the statements that it had. Only `hasFollowedAll` is now set after the commit |
| The split of `install.sql` has lost a line | The two files have the lines of the one, but for comments and two placeholders |
| Released sources keep the former triggers | Formats 5 to 7 are installed anew from the one script. **A source or replica of format 8 from an earlier build is not,** and nothing says so. That format is unreleased |
| The launcher's new option of G1 is experimental | `jvm.options` unlocks those, and comes first |
| A clean-up fails where a class is skipped for want of a compiler | Each `@AfterAll` beside real tables checks what has started |

## Smaller things that stay
- `doubt_checks()` holds a table's checks back until its definitions change. If the unreported DDL has changed none of them, that can be for good. It costs plans, and no answer.
- `ReturnWatch` has every connection of the process to that address end with a reset, also the source's if one server has both.
- This work has brought `GuardTest` and `experiments/hard-traffic/cases.py` just over 600 lines, and `definitions.sql` from 806 to 860.
- The new repeated code is the set-up of test classes. The list of it was cut off at 60 pairs, of 69.

## What was not read
The manual and the other journal entries, but for searches; the promise check's new rules and writers; the experiments' scripts; and files in which only imports have changed.
