# The promise checks, as they were run

[docs/internals/promises.md](../docs/internals/promises.md) has the method. These are the runs, the newest first. Each section is true of the commits
that it names, and so is what it calls open.

## The bank's load, on real tables and with keepers

One pass of `check.py bank` on `6cd1a7df`, after the last change to the code, with every default. It had all 32 cores (AMD EPYC), which were 57% busy at 22% pressure, and took under six minutes.
**None of 17,418 reads was wrong or went backward, and no acknowledged commit was lost.** 52 promises held, and four were broken.

| | |
|---|---|
| The ledger | 6,393,785 commits in 271 s. The median second had 24,995, the mean 23,510, and 246 seconds had 24,000 or more. 4,110 of the reads were of it |
| Beside it | 18,098 transactions, 360 DDL statements, and a batch of five million rows |
| Faults | 18, in all ten rounds of the timetable and the disaster |
| Worst lag for a lost node | 1.8 s for a killed capture, 2.6 for a frozen gate, 3.2 for capture's power amid the batch, and 3.7 for a cut. The goal of 2 s was met once in four. No tenth of a second was without a commit |
| Seconds until calm | 10, 1, 3, 1, 13 (old disks), 6 (the batch), 31 (power loss), 1, 5, 17 (empty disks), 5 (the lock) |
| The disaster | 12,604 acknowledged transfers had been seen by no reader. The promotion began 24 s after it, once the status showed two keepers, took 7 s, and rightly claimed every commit. The old source then acknowledged none |

| Broken | What happened |
|---|---|
| 7 | The nodes reached 1,105, 1,163 and 1,473 MB, where 1,200 are allowed, although the launcher had been changed for this. Whether it was heap is not known. Not traced |
| 12 | The emptied replica gave 3F000 30 times in 0.7 s. [Known](bugs/server-denies-a-name-that-exists.md) |
| 22 | After the power loss of all, the replica answered 22.8 s after it took connections. The slot's `restart_lsn` still lay before the batch, and the new capture's catalogs did not reach back so far. So it spent 21 s "scanning 2513 MB of WAL for schema changes", and the replica [waits for capture](bugs/restarted-site-stays-closed-while-capture-is-down.md) |
| 51 | Ten seconds into the lock, two answers 0.1 s apart said "the worker is still applying". The other 99 named the holder. Probably the batch was being tried again. Not traced |

## Real tables and keepers

The check had known only `versions`, at 80 transfers a second. These passes came before the one above. All were made by a tester who wrote none of the product. Each ran once, with the usual time limits, on ten cores (AMD EPYC).
Up to three passes shared those, and they were 75 to 98% busy, so **the times say little.** Unless a rate is given, the load was `--rate 40 --pace 2`.
**No read was wrong or went backward,** but in `tamper`, where 322 had to be.

| Commit | Pass, with `--layout tables` | Reads | Faults | Broken |
|---|---|--:|--:|---|
| `dad63d28` | `bank`, first form, 6,000 a second. **Five of ten rounds,** and ended in its last step by the time limit | 8,775 | 10 | 12, 13, 20, 21, 25, 43, 256 |
| `4b280786` | `single`, at the default load | 22,503 | 39 | 12, 13, 22 |
| `4b280786` | `users` | 5,423 | 3 | 31, 39 |
| `4b280786` | `operations` | 8,881 | 7 | 43 |
| `4b280786` | `replans` | 5,786 | 10 | 7 |
| `4b280786` | `switchover`, **abandoned** in the third | 4,079 | 6 | 13, 20, 42, 85, 86 |
| `00a6fdc1` | `bank --ledger 5000 --rate 30 --pace 3 --ddl 0.5 --batch-rows 1000000` | 7,768 | 18 | 7, 12, 22, 256 |
| `00a6fdc1` | The same at 12,000 a second. The source kept that rate, but the cores did not carry it: **ended** after 100 s, before it had caught up with its first sync | 817 | 0 | 43 |
| `00a6fdc1` | `cluster --rate 40 --pace 3 --ddl 0.5`: shards, and a second site of real tables | 29,336 | 42 | 8, 12, 22, 39, 43, 136, 168 |
| `7fa7efb2` | `switchover` | 6,384 | 6 | 42; 172 by a fault of the check |
| `7fa7efb2` | `batch`, with a million rows. **Ended** in its second half, by a fault of the check | 9,656 | 8 | 22, 39 |
| `7fa7efb2` | `tamper` | 1,911 | 1 | 1, 2, 17, 138, 172, as intended. `verify` named the row |
| `d947ccd6` | `bank --ledger 500 --rate 15 --pace 6 --ddl 0.5`, with a power loss, an empty node and the disaster only, on eight crowded cores | 2,392 | 4 | 22, 256; 260 by a fault of the check |
| `d947ccd6` | `switchover --rate 15 --pace 5 --ddl 1.2`, on the same | 4,121 | 6 | 13, 42 |

In the first two disasters, 3,681 and 2,560 transfers had returned to their clients and been seen by no reader. The promoted database had them all.

### What they found

| Rules | What happened | Since |
|---|---|---|
| 85, 86, 20 | **A switchover stopped before *convert*, and left the new primary without a replica.** A view and a function had been replaced 4 s earlier, and still had Tidemark's guard in their text | Fixed in `4c51ab57`. Four later switchovers finished |
| 136, 168 | **A first sync of two sites with different layouts closed all 143 tables that had rows.** The real tables got the column with which `versions` tags its rows. All were resynced, which ended two pins | Fixed in `29003c1d`. The pass was not repeated |
| 42 | In three of four switchovers, one DDL statement of a user on the new primary failed with 42P01, for `tidemark_data.freed_names`. An event trigger of the replica stayed until the last step dropped its schema | Fixed in `13265292`, and not seen in four more |
| 13 | An emptied server gave 42501 for a schema, for 3 and 45 s. Its tables are made before any grant is known. So did the old source in a switchover | Fixed: 40001 now |
| 13 | After one first sync amid DDL, the site opened without its grants, and gave 42501 for 4.5 s. The reading of the definitions at the sync's end had met a lock, which is the likely cause | **Open** |
| 7 | Nodes grew to 1.4 and 1.8 GB, with about 200 MB alive. G1 enlarged the heap for its pauses on busy cores | The launcher was changed. See above |
| 12 | An old server denied every table for 5 s of its rebuild. The check had set `log_min_messages = log`, which silently turns the guard of names off | `check` warns of it. The check uses the default |
| 20, 25 | A rebuild took 146 s. On saturated cores over 10 s passed between its snapshot and its first row, so a waiting `CREATE INDEX CONCURRENTLY` ended the snapshot, in three of five attempts | Open. With the lighter ledger, rebuilds took 22 and 34 s |
| 256, 21 | A frozen gate cost 7.3 s of lag. Its successor had started 7 s earlier, and took 3.5 s for its first batch. A killed or cut capture cost 2.5 to 3.5 s. The first form had 9 and 14 s | Overload is likely |
| 42 | Writers got 40001, "not writable yet", 25 times as a switchover opened writes; for 2 s when the command was killed just then | Open, and harmless to a client that tries again |
| 12 | An empty server says 3F000 for Tidemark's schema until Tidemark has reached it: 0.4 and 0.7 s | [Known](bugs/server-denies-a-name-that-exists.md) |
| 22 | A replica that restarted with its nodes answered after 7 to 24 s. It waited for capture, and then applied its backlog or the batch | Documented |
| 39 | At `queue.cap`, 8 and 16 MB here, real tables went on past a closed table. After `resync --all` a table that the sync could not read refused for 12 s | Documented |
| 43, 31 | [An index build waited](bugs/index-build-waits-for-a-sync-that-is-reading.md) for a sync or `verify`, up to 30 s. [A refresh of all views](bugs/ddl-waits-for-a-lock-on-the-secret.md) held up DDL for 10 s, and a lock on Tidemark's sequences held up capture | Known |
| 8 | One commit on an idle source showed after 6.5 s, at 90% pressure | Not traced |

Of the rules that `versions` had broken, real tables break 12 (an empty server only), 13 (once), 22 and 43. 42883 never came, nor 42501 around a promotion since that fix, and no DDL was resynced without a cause of its own.
A promotion with unproven definitions left a domain's check `NOT VALID`, since PostgreSQL cannot validate one that an array of a composite type uses. The report says so.

### How the ledger was chosen

The writers of the other passes ask the source for a digest before and after each transaction, which takes milliseconds. So the ledger's rows follow from a seed, as in [the first test at the bank's load](#at-the-banks-load).
Sums over a script that repeats give any table's digest in constant time. A stream's count is the key of its last posting, since a counter's row would grow a chain of thousands of versions beside each long snapshot.

| Form | The source's backends and the clients, with the other writers | |
|---|---|---|
| 256 connections, one transfer to a statement | 5.4 cores at 6,000 a second | It would have left Tidemark too few of 32 cores |
| **128 connections, five transfers to a call,** of which only the last waits | About 1.6 cores at 5,000, and 3.6 at 12,000 | All five count as acknowledged when the call returns, since the keepers confirm the WAL in order. The bench's load is made alike |

The first form's long report also held tables that the ledger's DDL changed every 3 s. Each change then waited its 5 s for that reader, as promise 32 allows, and that hid what a fault costs. The report now keeps off those tables, as the older one does.

### Changes to the check

No limit was changed. Nobody else has reviewed these.

- Rule 44 allows each keeper its temporary physical slot. Rule 21 does not hold a single replica to be replaceable.
- A primary is told from a replica by its tables' access method. `lock` and `tamper` set `tidemark.writer`. On real tables nobody reads by `fan_out`, at a pin or at a cut-off.
- A writer that had just reconnected ran DDL after it had been told to stop, which failed an export. A batch that followed `no_batch` at once was never written. The ledger's streams fell into step after a stall, so that at 500 a second no commit was due for 1.1 s. All three are mended.

`selftest.py` found 151 of its 163 plants in seven of these records, among them all 19 for the ledger and the new rules. The other twelve need timetables that did not run: `ordinary`, `growth`, `nodes`, plain roles, and a second site with a head.

## What the passes on `47c6d030` found

On `47c6d030`, with the default decoder and time limits, on four cores (AMD EPYC) that nothing else used. Each pass ran once.
Those cores are too few for the cluster, so it ran with `--rate 20 --ddl 0.3 --pace 10 --minutes 15`, and ended before its power loss and its batch.

| Pass | Minutes | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|
| `single` | 12 | 29,784 | 37 | 0 | 12, 13, 22, 43 |
| `cluster` | 23 | 23,117 | 35 | 0 | 1, 12, 13, 20, 21, 25, 39, 43, 49, 54, 136 |

| Broken | By |
|---|---|
| 1, 54. `verify` finds the replica equal | [It was too slow](bugs/verify-printed-every-index-for-each-table.md), and was ended. Every table of each copy was then read, and was right |
| 12. A table that exists is never denied | [A server with an empty or old disk](bugs/server-denies-a-name-that-exists.md), and a view during a promotion |
| 13. An error can be retried | [42501 before a server had its grants](bugs/a-placeholder-denies-what-the-source-has-granted.md) |
| 20, 21, 25. Everything catches up in time | One round took 145 s, and one commit 8.3 s where 8 are allowed. Too few cores are the likely cause |
| 22. A restarted server answers within 5 s | It took 16 s, [together with `run`](bugs/restarted-site-stays-closed-while-capture-is-down.md) and in a large transaction |
| 39. A waiting site's tables stay readable | Behind a head, [a resynced table refused](bugs/renamed-table-refuses-while-another-shard-is-stalled.md) for up to 8 s |
| 43. No statement waits on the source | [An index build waited for the sync or `verify`](bugs/index-build-waits-for-a-sync-that-is-reading.md) |
| 49, 136. The status lists the closed tables | A new gate listed those of the first sync again, for up to 5 s |

## The timetable `switchover`, after the merge of the work on growth

One pass on `6a2813a3`, with `--rate 20 --ddl 0.3 --pace 5 --slack 2`, on four cores that integration tests shared (98% busy). **None of 5,622 reads was wrong,** and promises 85 and 86 held in four switchovers, two of them killed.
Writes stopped for 4.6 to 8.6 s, which says little at that load.

| Broken | By |
|---|---|
| 12, 13 | 42501 came 71 times in four stretches, and 42P01 twice. The first of each was on the old source during a switchover, where the manual admits both. The others were not looked at |
| 168 | Once, during the first switchover, a pin on the old source got 55000: "cast (tidemark_data.refused AS integer) has been created or changed". That cast is Tidemark's own. Probably the new primary's definitions have it until the promotion's last steps drop it. Not traced |

The timetables `growth`, `nodes`, `ordinary` and `replans` have not run since the merge, and neither has `selftest.py`. So rules 81 to 84 and 87 to 89 are untried on this code.

The next three sections are from `94ff4fc9`, which grew from `c97154d8` without the fixes that `47c6d030` has.

## Before release 0.2.0

**None of 267,752 reads was wrong or went backward, and no commit was found lost,** in nine passes with 128 faults. One stall is new:
[capture keeps its role while a table is closed](bugs/no-role-moves-while-a-table-is-closed.md). **`cluster` has not run to its end on this code.**

Each pass ran once, on nine cores, with the usual limits. *Busy* is the use of those cores. `batch` and `replans` shared them, and the passes on `665d58de` ran beside the whole test suite.

| Commit | Pass | `--rate` | Commits a second | Busy | Pressure | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|---|---|---|---|
| `dc5dd139` | `ordinary` | 240 | 153 | 94% | 63% | 53,251 | 15 | 0 | 21, 82 |
| `dc5dd139` | `nodes` | 160 | 110 | 97% | 77% | 43,367 | 7 | 0 | 27, 89 |
| `dc5dd139` | `batch`, single | 400 | 166 | 93% | 46% | 11,239 | 12 | 0 | 22 |
| `dc5dd139` | `replans`, single | 400 | 168 | 93% | 46% | 13,742 | 10 | 0 | 12 |
| `dc5dd139` | `switchover` | 400 | 231 | 65% | 30% | 9,203 | 6 | 0 | None |
| `dc5dd139` | `growth` | 120 | 89 | 97% | 67% | 34,676 | 9 | 0 | 12, 27, 43 |
| `665d58de` | `cluster`, **ended after 10 of 16 rounds** | 80 | 63 | 99% | 88% | 65,182 | 26 | 0 | 12, 20, 25, 39, 43 |
| `665d58de` | `switchover` | 80 | 62 | 93% | 74% | 14,403 | 6 | 0 | None |
| `665d58de` | `single` | 80 | 67 | 77% | 42% | 22,689 | 37 | 0 | 12, 22 |

The aim was the highest load without overload, and it was missed: the cluster's 13 machines and their readers filled nine cores at every rate that was tried.
`cluster` was ended for lack of time, so it had no batch, no closing `verify` and no promotion. `cutoffs` did not run. The batches had a million rows.

| Promise | What happened |
|---|---|
| 82 | **Broken again for a slow link,** with a lag of 36.5 s. A table had just been closed, so [capture kept its role](bugs/no-role-moves-while-a-table-is-closed.md). It held for the slow disks of a head, a copy and a node (6.1, 3.6 and 2.0 s), and for both half cuts (12.1 and 8.6 s) |
| 89 | **Held for a dead node,** for the first time: the LSN stood for 3.0 s. For a running node it stood for 5.2 s, where 5 are allowed. The site was 15 s behind already. Not traced |
| 21 | Both half cuts stopped the LSN for over 8 s: [that of capture](bugs/half-cut-capture-is-replaced-late.md) for 10.9 s, and that of the gate from its heads too |
| 27 | A node took 11.2 and 6.6 s to exit. The manual allows 10 s for its handover, so the list now has that as a known breach |
| 22 | A replica that restarted with `run` answered after 41.4 s amid the batch, and once after 5.3 s |
| 20, 25 | Two rounds took 148 and 184 s, where 120 are allowed, at over 90% pressure. Both caught up by themselves |
| 39 | A table refused for 31 s. It had been resynced just above the site's LSN, and one shard was locked, which fits [a known issue](bugs/renamed-table-refuses-while-another-shard-is-stalled.md) |
| 12, 43 | The known breaches. An index build waited for up to 19 s |

### What a review found

The changes from `db4c1c6d` to `650738b3` were read where they touch existing tests, read limits, compaction, spent chunks, the claim of a channel and `lock_views()`. So were those from there to `665d58de`.
No wrong answer or loss was found. A site that was retired and added again beside a closed table answered rightly, also after a power loss.

| Test | Finding |
|---|---|
| `ReplanTest` | It took a new file for a copy of the rows, but compaction gives its large table one about 30 s after an autovacuum. With a pause of 130 s it failed. It now knows its two bloated tables by their OIDs, and passes with that pause. It would no longer notice a `TRUNCATE` and refill of those two alone |
| The same, since `c45aac23` | Its read at a cut-off tolerates 40001, which is less strict than it was first written. The first try succeeded in three of three runs |
| The scenario `switchover` | It compares files too. At the small size no table came near the 1 MB of waste that a compaction needs, in one run of a minute. A much slower or larger run could fail for that |
| `ServerTimerTest` | It was changed after it had failed, and tells the same two cases apart as before. The product's floor had risen from 20 to 50 ms, so a node whose answers take between those now keeps its roles |
| `ValuesTest`, `leftovers` | Live chunks still have to be gone at once. Spent ones may now go later, as designed, but have to go |
| `failover`: `node-killed`, `node-frozen` | They no longer wait for the last node to catch up. The suite does not run them |
| `VerifyTest`, `StoppedSourceTest`, `DefaultPrivilegesTest` | As strict as before, or stricter. The last allows one more function, which is new |

## On `c021496a`

**None of 72,637 reads was wrong or went backward, and no commit was lost.** The three passes ran once, side by side on 32 cores that were half busy, with the usual limits and load (80 transfers a second).
So this is not the highest load that the machine would carry.

| Pass | Minutes | Pressure | Transactions | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|---|---|
| `single` | 7 | 14% | 27,576 | 18,659 | 37 | 0 | 12 |
| `cluster` | 9 | 12% | 37,864 | 46,330 | 40 | 0 | 12 |
| `single --timetable switchover` | 3 | 17% | 10,649 | 7,648 | 6 | 0 | 47 |

- **12:** [a server with an old or empty disk](bugs/server-denies-a-name-that-exists.md) denied a name 99 times.
- **47:** [`destroy` left a schema](bugs/destroy-leaves-a-schema-after-a-switchover.md).

Every round caught up within 20 s. Four switchovers stopped writes for 2.2, 3.8, 2.0 and 2.7 s, by a client's clock; the command was killed in the second and third.
Promises 22, 32 and 43 held, though the bugs behind 22 and 43 are open. The other timetables did not run on this commit. Of `selftest.py`, only the first 15 plants were tried, and all were found.

### Two overloaded passes on `eaf94594`

They ran beside the whole test suite, at 93% pressure, and were ended after nine minutes. Neither had a wrong read. Their times say little.

| Pass | Reads | Faults | Broken |
|---|---|---|---|
| `single --rate 240` | 21,061 | 17 | 22, 43 |
| `ordinary` | 37,386 | 7 | 12, 21, 43, 82 |

The worst lag was 25.5 s beside the slow link, and 38 and 44 s beside the slow disks of a head and a copy. So **promise 82 has not been seen to hold for a slow link,** before its fix or after.
Nor have the 5 s of promise 89 for a dead node, since `nodes` has only run overloaded.

## While growth was being built

Each pass ran once, with the usual limits, beside other work. *Pressure* is the share of time in which some task on the host waited for a processor.

| Commit | Pass | Pressure | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|---|
| `c97154d8` | `single` | 50% | 27,843 | 37 | 0 | 12, 22, 32, 43 |
| `c97154d8` | `cluster` | 52% | 73,235 | 41 | 0 | 12, 20, 23, 43 |
| `c97154d8` | `switchover`, given up | 40% | 3,451 | 3 | 0 | 23, 24 |
| `9d3c55c1` | `switchover`, without `[plan]` | 60% | 9,036 | 6 | 0 | 85, 86; 57 by a fault of the check |
| `9d3c55c1` | `replans`, single | 52% | 8,077 | 7 | 0 | 12 |
| `9d3c55c1` | `ordinary` | 47% | 44,285 | 15 | 0 | 21, 82 |
| `f2d35755` | `batch`, single | 55% | 9,742 | 12 | 0 | 22 |
| `01f4ec87` | `growth` | 28% | 18,739 | 9 | 0 | 12 |
| `01f4ec87` | `switchover` | 27% | 7,773 | 8 | **1** | 1, 2, 11, 17, 35 by that read; 12, 20, 47, 85, 86; 42, 56, 57 by faults of the check |
| `72cab6b8` | `replans`, cluster | 47% | 26,586 | 12 | 0 | None |
| `397478cb` | `switchover`, overloaded | 91% | 17,475 | 6 | 0 | 12, 47, 85, 86 |
| `397478cb` | `nodes`, overloaded | 87% | 43,870 | 7 | 0 | 12, 43, 83, 89 |

| Promises | What happened | Since |
|---|---|---|
| 20, 23 | After a full disk and a later restart, one node never started again: ZooKeeper's accepted epoch was below its current one. By reading, a leader goes on though it could not store that epoch. The file was mended by hand, so that the pass could go on | Fixed |
| 23, 24 | A switchover forgot the file's `[plan]`, and `run` then refused every start | Fixed in `01f4ec87` |
| 85, 86 | Every switchover failed, since a query had got a second parameter | Fixed in `f4ba52bf` |
| 20, 85, 86 | The conversion of the old source lost a deadlock to an ordinary report | Fixed in `9e8aa44a` |
| 1, 2 | The check's operator then removed the data directory. `run` synced anew into the half-converted database, and **an old table that the primary had dropped went on answering.** Each later `switchover` resumed the stale conversion, and failed | Fixed in `9e8aa44a` |
| 85, 86 | A switchover was refused for a partition that the replica did not have yet | Fixed in `c021496a` |
| 82 | At 2 Mbit/s to the node with capture and the gate, the LSN stood for all 35 s. The roles moved after 11 s, but their new node still waited, probably for the slow node's ZooKeeper server | That steps aside since `575ce119` |
| 21 | [A capture that had lost the source alone](bugs/half-cut-capture-is-replaced-late.md) cost 10.5 s | Open |
| 47 | [A schema stays after a switchover](bugs/destroy-leaves-a-schema-after-a-switchover.md) | Fixed |
| 12, 22, 43 | The known breaches. A replica that restarted with `run` answered after 14 to 52 s, and an index build waited up to 28 s for `verify`. Two single errors with 42703 during a conversion were not traced | Open |
| 32 | A schema change behind a reader took 16.8 s, where 10 are allowed. The replica began 7 s behind, and other work took its four cores | Not seen again |
| 83, 89 | Under overload, readers waited 19.7 s after a power loss, and the LSN stood for 13.4 s while a dead node was replaced | Not traced |

A replan held the LSN for 1.0 to 1.9 s. The worst lag beside a slow disk was 9.5 s for the active head, 1.1 s for a copy and 0.6 s for a node.
Promises 8 and 36 held, and no round was merely late, so the late rounds on `2cc89278` were due to overload.

The faults of the check were in its new timetable: its writers followed the last promotion, which made 167 more reads look wrong, and its two databases had different owners.
A first `cluster` on four cores was ended after five minutes without a sync. Over half of their time went to the check's own readers, which reconnect after each error.

### Tried as a new user

On `b946b208`, with PostgreSQL 15 and passwords, by the documents alone: the demo and a first replica from a clone by a local URL; and an upgrade of `c980b8b9` under load, to the release archive,
as an unprivileged user on Java 17. The host had Maven's downloads already. Both worked, but for two faults that are fixed since:

- An ordinary role got 42501 for a view at a cut-off.
- The new `check` passed an old installation with an `xml` column, which the new `run` then refused.

Random cursors, savepoints and changes of `tidemark.as_of` gave 3,988 right rows and no wrong one, on a single server. But `SELECT tidemark.as_of('c1'), sum(v) FROM a` gave the present sum beside the cut-off's LSN,
so that function is now a procedure.

## What the passes on `2cc89278` found

On `2cc89278`, with `--decoding physical`, on 32 cores (AMD EPYC) that other work overloaded. So the time limits were doubled (`--slack 2`); all else is the default.
*Pressure* is the share of time in which a task waited for a processor. Each pass ran once, and none ran on later code or with the default decoding, `auto`.

| Pass | Minutes | Pressure | Transactions | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|---|---|
| `single` | 20 | 85% | 79,416 | 44,867 | 37 | 3, at a cut-off | 8, 12, 20, 22, 23, 43, 80 |
| `cluster` | 25 | 82% | 94,039 | 97,049 | 40 | 0 | 8, 12, 20, 22, 36, 43 |

| Broken | By |
|---|---|
| 8. An idle source holds nothing back | Four commits showed late, where 8 s are allowed. In `single` one took 14 s, at 97% pressure. In `cluster` the site was still two minutes behind when the source fell idle |
| 12. A table that exists is never denied | [A server with an empty or old disk](bugs/server-denies-a-name-that-exists.md), in 142 errors. In 40 more, [a table that did not exist yet gave 42703](bugs/a-stub-says-that-a-column-is-missing.md) and not 42P01 |
| 20, 23, 36. Everything catches up, and closed tables open | [One round of each pass was late](promise-checks.md#two-late-rounds), at 93 to 97% pressure: 181 s after a kill of `run`, and 247 s for the cluster's start. Overload is the likely cause, but no pass on an idle machine has confirmed that |
| 22. A restarted server answers within 5 s | [A replica that restarted together with `run`](bugs/restarted-machine-stays-closed-while-the-source-is-down.md) took 17 to 59 s, three times. After a power loss of all machines, both sites [waited for capture](bugs/restarted-site-stays-closed-while-capture-is-down.md) for 14 s |
| 43. No statement waits on the source | [An index build waited for the sync or `verify`](bugs/index-build-waits-for-a-sync-that-is-reading.md), for up to 47 s |
| 80. A cut-off shows its commit | During `promote --source-lost`, three reads at a cut-off showed the promotion's final LSN instead |

- **Held:** 1 to 7, 9 to 11, 13 to 18, 21, 24 to 28, 30, 32, 33, 35, 37, 39, 42, 44, 46 to 54, 56, 57, 59, 60, 65 and 74.
- **Not exercised:** 19, 29, 31, 34, 38, 40, 41, 45, 58, 62, 66 and 72, most of which need another timetable.
- **Left to the project's own tests:** 55, 61, 63, 64, 67 to 71, 73 and 75 to 79.

The two passes ran side by side.

### A stub under a later table's name

`cluster`; promise 12. All 41 errors with 42703 were for `scratch18.t4`, on the heads of both sites, and the check counted 40. The sync's snapshot was at 0/3146B38, and the source created the table
nine seconds later. The errors began as each site opened, and ended when it passed 0/3C94EA7, its last LSN without that commit. So the table did not exist in any state that those reads could have had.
The promise's words held, but the error was the wrong one. Two other tables of that schema were created before the sites opened, and gave 42P01. Only this one had a namesake, `scratch17.t4`, and so [a stub](bugs/a-stub-says-that-a-column-is-missing.md).
A single server shows the same for such a table: 42P01, then 42703, then 40001, then its rows. The first guess, the cheaper views of the same day, was wrong.

### Two late rounds

Promises 8, 20, 23 and 36. All these breaches came between 20:03 and 20:10, when each minute's pressure was 93 to 97%. From then on it was under 90%, and no round was late, that of the million rows included.

| Pass | What the logs show |
|---|---|
| `single`, round 2 | `run` was killed at 20:04:01 and started at 20:04:12. It took 57 s to follow the source again, where its later starts took 11 to 38 s. Meanwhile the source had changed a column's type in `bank.accounts`, which closed its 32 partitions. They were copied by 20:05:48. The site publishes nothing while a table is closed, so its LSN stood until apply had worked through the backlog up to those copies |
| `cluster`, round 0 | The sync could not read nine tables. Five of their resyncs were given up at 20:03:17, because a statement on the source waited for their snapshot, and were done by 20:03:44. `main` was by then building or catching up its spare copies, and reached those rows only after 20:06. It was still behind in the idle round, which broke promise 8 three times |

In both the channels kept moving, and no node logged an error. That fits overload, but does not exclude that starting or applying has become dearer: the passes on `4b1b84a2` and `85d8c47a`
that ran to their end were never late, at 81% and 51% pressure. The cluster's nodes also warned about ten times that a channel was "blocked by a lock" of `tidemark collect`, which was not traced.
The next step is a pass of both commits on an idle machine.

## What the passes on `4b1b84a2` and `85d8c47a` found

**In these passes, none of 107,074 reads was wrong or went backward, and no published commit was found lost.**
The two passes that ran to their end caught up by themselves, and broke seven of the 79 promises: three by known issues, and four in ways that were new.
A third pass was abandoned, for a bug that has been fixed.

On 32 cores (AMD EPYC) that other work overloaded. So the time limits were doubled (`--slack 2`); all else is the default, or as shown. By default the check uses the physical decoder.
*Pressure* is the share of time in which a task waited for a processor. Each pass ran once.

| Commit | Pass | Minutes | Pressure | Transactions | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|---|---|---|
| `4b1b84a2` | `single` | 17 | 81% | 63,964 | 37,465 | 37 | 0 | 8, 12, 22, 43 |
| `4b1b84a2` | `cluster --decoding logical`, **abandoned** before its timetable began | 14 | 83% | 60,195 | 0 | 1 | 0 | 20 |
| `85d8c47a` | `cluster --decoding logical` | 16 | 51% | 60,605 | 69,609 | 40 | 0 | 1, 12, 43, 54, 74 |

| Broken | By |
|---|---|
| 1, 54. The last `verify` finds every copy the same | Since fixed. [A spare copy stalled, and was rebuilt from its peer](bugs/a-spare-copy-swept-what-its-deferred-views-needed.md) with no operator. `verify` could not check it, and ended as `incomplete`. It found no difference elsewhere, and the rebuilt copy's reads were right |
| 8. An idle source holds nothing back | Since fixed. A commit took 13 s to show, where 8 are allowed. [A schema change waited for Tidemark's own index build](bugs/a-schema-change-waited-for-our-own-index-build.md), at 94% pressure |
| 12. A table that exists is never denied | [A server with an empty or old disk](bugs/server-denies-a-name-that-exists.md), in 86 errors |
| 20. Everything catches up by itself | In the abandoned pass, [every head closed a table with an array of a user's type](bugs/an-array-of-a-users-type-closed-its-table.md), so no site ever opened. Fixed before `85d8c47a` |
| 22. A restarted server answers within 5 s | [A replica that restarted together with `run`](bugs/restarted-machine-stays-closed-while-the-source-is-down.md) took 17 to 23 s, four times |
| 43. No statement waits on the source | [An index build waited for `verify`](bugs/index-build-waits-for-a-sync-that-is-reading.md), for up to 84 s. The check ended that `verify` unfinished, after 120 s |
| 74. A promoted sequence is past every value that was given | The check asked too much, and has been corrected. `--source-lost` [missed a `setval` of the source's last 0.3 s](#a-setval-after-the-last-promoted-commit). It came after the last promoted commit, and [a promotion covers only those before](../docs/operating/lost-source.md#sequences) |

- **Held:** 2 to 7, 9 to 11, 13 to 18, 21, 23 to 28, 30, 32, 33, 35 to 37, 39, 42, 44, 46 to 53, 56, 57, 59, 60 and 65. So did 20, in both finished passes.
- **Not exercised:** 19, 29, 31, 34, 38, 40, 41, 45, 58, 62, 66 and 72, most of which need another timetable.
- **Left to the project's own tests:** 55, 61, 63, 64, 67 to 71, 73 and 75 to 79.

These three findings were each seen once. The first two have since been traced and fixed: [the stall](bugs/a-spare-copy-swept-what-its-deferred-views-needed.md) and
[the index build](bugs/a-schema-change-waited-for-our-own-index-build.md).

### A spare copy that stalled

`cluster` on `85d8c47a`; promises 1 and 54. The last fault was at 16:57:11, amid the batch of a million rows, and that round had ended calm. Pressure was above 90% at 16:58 and at 17:03.
The node `n2` applied only the copy `main/0/1`.

| Time | |
|---|---|
| 16:59:17, 17:00:40 | `n2`: "channel 0: blocked by a lock held by pid 71264 (tidemark collect, user postgres)" |
| 16:59:42 | The check kills a `verify` that has run for 120 s |
| 17:00:45 | `n2`: **"channel 0 cannot go on: No value present"**, with no stack trace |
| 17:00:51 | The site has caught up on the other copy. The status says `following` |
| 17:01:12 | The last `verify` begins |
| 17:01:49 | The copy is taken from `n2`, and built from its peer in 24 s. That fits the 60 s after which this check has a copy given up |
| 17:03:14 | `verify` calls all 169 tables `incomplete`: "the copy is stalled at 0/224C4B5F, and has not reached 0/253C80C0". It names no difference |

The message is that of an empty `Optional` in a turn of `ApplyConnection`. Reading the code did not show which one. The warning is repeated once a minute while a failure lasts, and was not,
so the channel did not go on failing in this way. That it caused the stall is likely from the times, and not proved. The stalled copy's rows were discarded without a comparison.
Whether a server without a peer would recover is not known. The next step is to log the stack of such an exception.

### A schema change behind an index build

`single --decoding physical` on `4b1b84a2`; promise 8. A commit on an idle source showed after 13.0 s. At 16:24:09 `run` logged that a schema change of `bank.indexed` was blocked by the session
`tidemark index`, and 7.4 s later it terminated that session as it would a reader. The `cluster` pass logged such a wait too, and broke nothing by it.

### A `setval` after the last promoted commit

`cluster` on `85d8c47a`; promise 74. The last promoted commit has the time 17:05:12.734. The check called `setval` between 12.758 and 12.883, and killed the source at 13.042.
The promoted sequence went on from below that value. No row had taken it.

[The manual](../docs/operating/lost-source.md#sequences) promises a `setval` only if it came before a promoted commit. The check demands it in any case, and gives capture about 0.15 s, whatever `--slack` is.
So the check asks for more than the manual. The breach counts for that pass. No replica can know of a `setval` that never left the source, so the check now demands it only if the commit after it was promoted.

## On `8d57c05e`

**In these passes, none of 120,681 reads was wrong or went backward, no published commit was lost, and everything caught up by itself.**
Three of the 79 promises were broken, each by a known issue.

On `8d57c05e`, on 32 cores (AMD EPYC) that other work overloaded. So the time limits were doubled (`--slack 2`); all else is the default.
*Pressure* is the share of time in which a task waited for a processor.

| Pass | Minutes | Pressure | Transactions | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|---|---|
| `single` | 15 | 72% | 58,710 | 36,260 | 37 | 0 | 12, 22, 43 |
| `cluster` | 20 | 69% | 78,409 | 84,421 | 40 | 0 | 12, 43 |

| Broken | By |
|---|---|
| 12. A table that exists is never denied | [A server with an empty or old disk](bugs/server-denies-a-name-that-exists.md), in 172 errors. None came in a transaction in which `consistent_lsn()` had answered |
| 22. A restarted server answers within 5 s | [A replica that lost power together with `run`](bugs/restarted-machine-stays-closed-while-the-source-is-down.md) took 19 s |
| 43. No statement waits on the source | [An index build waited for a sync or `verify`](bugs/index-build-waits-for-a-sync-that-is-reading.md), for up to 35 s |

At the usual limits, there are two more misses: 5.7 s for 22 after a power loss of the whole cluster, and 17.7 s where 32 allows 10, behind a backlog at 92% pressure.

- **Held:** 1 to 11, 13 to 18, 20, 21, 23 to 28, 30, 32, 33, 35 to 37, 39, 42, 44, 46 to 48, 50 to 54, 56, 57, 59, 60, 65 and 74.
- **Not exercised:** 19, 29, 31, 34, 38, 40, 41, 45, 49, 58, 62, 66 and 72, most of which need another timetable. No table was missing when the source was lost, so 57 had no choice to show.
- **Left to the project's own tests:** 55, 61, 63, 64, 67 to 71, 73 and 75 to 79.

## When sites began to wait by default

These passes came before the two on `8d57c05e`. Every site waited. The machine was overloaded, so the time limits were
tripled on `234c5a01`, where a round also had 240 s to catch up (but for the short pass), and doubled for the seeds, which were cut to 7 minutes.

| Commit | Pass | Pressure | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|---|
| `234c5a01` | `single` | 80% | 35,026 | 37 | 0 | 12, 22 |
| `234c5a01` | `cluster` | 77% | 84,958 | 40 | 0 | 1, 8, 12, 43, 49, 54 |
| `234c5a01` | `single`, with no fault and a planned promotion | 84% | 6,675 | 0 | 0 | 56 |
| `06a097c3` | `cluster`, seed 4880 | 59% | 40,056 | 60 | 0 | 1, 12, 22, 23, 43, 54 |
| `06a097c3` | `cluster`, seed 35979 | 57% | 42,998 | 51 | 0 | 1, 20, 23, 36, 54 |

| Broken | By |
|---|---|
| 1, 54 | No row: [`verify` doubted the heads' definitions](bugs/verify-doubted-a-head-that-was-made-anew.md). Fixed. The seeds had the same message, and were not run again |
| 49 | [A table that had opened above the wait](bugs/status-missed-a-table-that-opened-above-a-wait.md). Fixed |
| 56 | [A refusal for a table that was on its way](bugs/a-planned-promotion-refused-for-a-table-on-its-way.md). Fixed |
| 8 | The check. Its source fell silent while its own table was closed, and the site waited, as 39 demands. It now opens that table first; the limit is the same |
| 12, 22, 23, 43 | As in the manual, and [a node that started on a full disk](bugs/run-exits-if-it-starts-on-a-full-disk.md). In seed 4880 a site lost power and was then cut off; its head refused for 12 s after the partition, until the nodes' old connections had failed |

**The three cases that were never explained.** Seed 4880 caught up 71 s after its six old disks. No spare head denied a table, other than with an empty or old disk.
Seed 35979 missed the 120 s of 20, 23 and 36 after its batch again, but was calm after 155 s with no remedy. Capture, with the physical decoder, was restarted amid the batch, scanned
about 180 MB of WAL seven times, and sent no resync's rows for two minutes. So neither stood still; the earlier records are gone, and their cause stays unproved.

**What waiting had made lenient in the check,** and is judged now:

- It accepted whatever a planned promotion asked for. It now allows only excluded tables and a materialized view's rows, which found the breach of 56.
- It always gave `--at-last-whole`. It now gives a choice only when the command has shown it, and a site that waits has to offer that one.
- It skipped a pause that ended with 1, as one does at a site that waits, and did not ask whether such a site had reached the pause.
- It never asked whether tables stay readable during a wait, nor for large objects, unlogged rows or the closed source.
- It accepted `plain-role` for superusers too, and excused 55000 on the source for a minute after that was open again.

Two rules follow the documents and allow more: `--source-lost` has to exit with 1 exactly if it withholds grants, and with a source before 18 a sequence that the report names may refuse `nextval`.

## On one machine, before the first release

[The check](../it/promise-check) ran with its default load and limits, against [this numbered list](../it/promise-check/promises.md). *Pressure* is the share of
time in which a task waited for a processor. Other work overloaded the machine during much of each pass, so a time limit that was missed proves little. The random timetables were cut to 9 and 6 minutes.

| Commit | Layout | Timetable | Pressure | Reads | Faults | Wrong | Broken |
|---|---|---|---|---|---|---|---|
| `8d7f5324` | single | `single` | 50% | 24,763 | 37 | 0 | 12, 74 |
| `8d7f5324` | cluster | Seed 48790 | 53% | 67,460 | 75 | 0 | 12, 43 |
| `8d7f5324` | single | Seed 70824 | 58% | 18,484 | 38 | 0 | 12, 22, 23, 24, 43, 74 |
| | **3 passes** | | | **110,707** | **150** | **0** | |

Those in bold were new. Each was seen once, is not fixed, and is now among the known issues.

| Broken | By |
|---|---|
| 12. A table that exists is never denied | [Servers that are empty or old](bugs/server-denies-a-name-that-exists.md) |
| 22. A restarted server answers within 5 s | [A replica that restarts together with `run`](bugs/restarted-machine-stays-closed-while-the-source-is-down.md), for 25 s |
| 23, 24. No process ends by itself, and a killed one resumes | **`run` returned with an old disk and was cut off for some seconds. While it replaced its queues, it exited with "another Tidemark is replicating to this replica",** though there was none, and again at its next start. The start after that succeeded. It probably [met its own earlier sessions](bugs/a-node-takes-its-own-old-sessions-for-another-tidemark.md) |
| 23 | **`run` exited with a stack trace when it started on a full disk,** where it could not write a file in its data directory. [It started once there was room](bugs/run-exits-if-it-starts-on-a-full-disk.md) |
| 43. No statement waits on the source | [An index build behind a sync or `verify`](bugs/index-build-waits-for-a-sync-that-is-reading.md), for up to 41 s. One waited over 5 s for Tidemark's reading of definitions, while `run` was being cut off |
| 74. A promoted sequence repeats no value | [A late `setval`](bugs/promotion-misses-a-setval-of-the-last-second.md), since fixed |

**Held in these passes:** 1 to 11, 13 to 18, 20, 25 to 28, 30, 32, 35 to 37, 39, 42, 44, 46 to 54, 56 to 60 and 65. Some of them have open bugs all the same.
**Not exercised:** 19, 21, 29, 31, 33, 34, 38, 40, 41, 45, 62, 66 and 72. The other timetables did not run.
**Left to the project's own tests:** 55, 61, 63, 64, 67 to 71, 73, 75 and 76.

Three overloaded passes on `9e56d503` (`single`, `cluster` and part of `known`) had no wrong row in 138,307 reads, with 82 faults. They broke 12, 22, 43 and 74, and 31 by [an open `ALTER TYPE` and a flood of DDL](bugs/open-alter-type-holds-up-all-tables.md).
A catch-up of 128 s broke 20, 25 and 36 once. A stand of 11.7 s broke 21 once, when a node froze 15 s after another's bookie had restarted. Neither repeated, but the latest passes did not exercise 21.

Four passes on `0e9d945f` and `ea610769` had no wrong row in 191,578 reads, with 165 faults. They also broke 20, 23, 24, 25, 44 and 47 by [two kinds of old disk](bugs/some-old-disks-need-an-operator.md), and 22 by
[a site that restarts while it is cut off](bugs/site-without-a-gate-stays-closed-after-a-restart.md), which are open. Fixed since are [a spare copy that was not built](bugs/a-failed-build-from-the-source-led-back-to-the-peer.md) (20, 25),
[two](bugs/a-row-that-was-only-late-was-taken-for-lost.md) possible [causes](bugs/a-removed-moved-row-was-taken-for-lost.md) of a table that was closed over a moved row (37), and [a new gate that omitted closed tables](bugs/new-gate-omitted-a-heads-closed-tables.md) (49).

The 10 passes before them, on `644bdceb`, had no wrong row in 462,896 reads, with 179 faults. The machine was overloaded; five had a lighter load, and three were ended by hand.
They broke 12, 22, 31, 43 and 74 as above, and missed the time limits of 20, 21, 22, 25 and 36, for which overload is likely and not proven. The probable causes of two more are fixed:
[a stale note that hid a lost row](bugs/a-stale-note-hid-that-a-shard-waited-for-a-lost-row.md) (37) and [a new gate's failed query](bugs/a-failed-probe-counted-as-a-new-gates-first-look.md) (49).
Their tester also found that [a node that is cut off from its databases keeps its role](bugs/node-cut-off-from-its-databases-keeps-its-role.md) (21), which is open.

The 25 passes before those, on `8da0e8ba`, `6348f508` and `6f354da0`, had no wrong row in 1,156,005 reads. Many of [their findings](bugs/README.md) are fixed, most recently
[an index build that waited for the walsender](bugs/index-build-waited-for-a-throttled-walsender.md) (43), [a rebuild that failed on a dropped table](bugs/rebuild-failed-on-a-table-dropped-after-its-snapshot.md),
and the probable cause of [a status that missed a table](bugs/status-missed-a-table-on-a-head-that-the-gate-had-lost.md) (49).
What their timetable `users` broke is still open: [18](bugs/types-kept-as-text-compare-as-text.md), [31](bugs/any-role-on-the-source-can-hold-up-capture.md),
[42](bugs/set-unlogged-fails-or-locks-early.md) and [62](bugs/a-reader-can-have-its-condition-tested-first.md).

Never explained, in those and earlier passes: seed 35979, which had not caught up 13 minutes after a batch, under overload; seed 4880, which had not 12 minutes after six old disks;
a spare head that denied tables after the first sync (12); misses of 8 and 32 under overload; and a stall of 11 s amid a resync.

## On a changing schema

[The scripts](experiments/fault-test) share no code with Tidemark. They ran on 18 virtual machines, most with two cores, and
PostgreSQL 18. The load is about 210 transactions a second across eight tables each, with savepoints; a DDL statement every 1.2 s; an
update of 100,000 rows every 30 s; and one transaction of 5 million rows. The cluster has two shards of two copies, two heads, a second
site, TLS, and in-step mode.

| Commit | Set-up | Decoding | Minutes | Transactions | DDL | Faults | Reads | Wrong |
|---|---|---|---|---|---|---|---|---|
| `0f2cce18` | `run` | logical | 31 | 378,125 | 1,379 | 39 | 164,970 | 0 |
| `0f2cce18` | Cluster | physical | 43 | 578,965 | 1,388 | 66 | 122,899 | 0 |
| `54de3553` | Cluster; a short timetable, [abandoned](#what-it-found) | logical | 8 | 98,292 | 391 | 22 | 15,767 | 0 |
| **`532143f8`** | `run` | physical | 26 | 309,058 | 1,328 | 46 | 83,167 | 0 |
| **`532143f8`** | Cluster | logical | 27 | 336,040 | 1,376 | 94 | 87,725 | 0 |

The faults took 20 minutes of a pass: kills, freezes, partitions (also one-way), locks, wrong clocks, and full, old and empty disks.
The last pass added slow disks and power losses, also of everything; each machine that lost power counts as one fault.

Two more passes with DDL were made by scripts that were not kept: none of 81,772 reads was wrong on `eda4f1ca`, and none of 74,566 on
`3bcbef93`, with 1,717 DDL statements and 38 faults. In the second, an emptied single server gave 42P01 and 3F000 for some seconds,
three of four sites had not caught up at the end (on machines of one core), and a main site refused reads for 3.5 minutes after one head
had been emptied and the other had returned with an old disk.

**The check can fail.** With one row changed behind Tidemark's back, the judge reported 22,403 wrong reads, and `verify` named the row.
It found all 16 kinds of false entry that were planted in a cluster's record. Of 29,780 reads across six tables, 29,763 would have
differed one transaction earlier.

### The promises on `532143f8`

| Promise | How it was checked | Result |
|---|---|---|
| **Whole; durable, once** | Each of 170,892 reads, of one statement or a snapshot of up to 48 s, against the source at its LSN. That includes column names, 3,628 reads by `fan_out`, and 3,604 after `wait`. At the end, `verify`, and every table from each copy while its peer was down | Held |
| **Forward** | No read, and no status, has a lower LSN than an earlier one of its site | Held |
| **Waits; in step** | 142,515 samples of the skew on all five copies, 1,335 of them near the limit of 2 MB | Held |
| **Throttles** | Full queue disks; under `run`, a cap of 32 MB that was reached | Held. No process passed 801 MB |
| The batch is atomic | 5 million rows, with three kills before they were visible | Held under `run`. In the cluster only on `0f2cce18`: this time the test's writer hung after the source's power loss |
| The source is not harmed | Every error of a writer, and its lock waits five times a second | Held: none was due to Tidemark |
| A healthy status means fresh data | Of 49,894 answers of `/status` and `/readyz`, none reported health while readers were 4 s behind or refused, or a table was closed | Held |
| `pause` holds one LSN | 1,304 reads | Held under `run`. The cluster was stalled, and `pause` said that it had not reached its LSN |
| Promotion | Planned, of the second site, in 10 s; `--source-lost` in 32 and 40 s. Every table was read, and keys, checks and a sequence tried | Held: no acknowledged commit was missing |
| Everything catches up | `wait --whole` and `verify`, under load, after the faults | Held at the end, but **both sites stood still for eight minutes** |
| A restarted server answers within 5 s | 31 restarts with an intact disk | **Missed three times,** at the second site. After a restart of all of Tidemark too, other sites took up to 9 s |
| Status names closed tables | 12,365 answers while a table had been refused for 4 s | **Missed in 1,678,** nearly all during that stall. None of them reported health |
| Errors can be retried | All were 40001, of class 08 or 57, a timeout, one 40P01, or 42P01 for a table that was indeed missing, except for `fan_out` and `wait_for_lsn` after a promotion, and 5,706 | **Missed:** those denied an existing table (3F000, 42P01), all on a server with an empty or old disk |

### What it found

| On | Found | Since |
|---|---|---|
| `532143f8` | **Queued frames could not be read.** The node that led gate and capture was frozen for 6 s, 6 s after another had been. All three bookies then denied having entries of the new capture's ledgers, and both sites stood still for eight minutes, through further kills and partitions. The stall ended after a node restarted with an old disk. No read was wrong. `resync --all` was run 12 s later, and the pass went on from there | Fixed in `04b45fe`: [bookies had removed live ledgers](stale-zookeeper-reads.md). Only the freezes were repeated on that code: 24 freezes and 3 kills, 63,476 reads, none wrong, no such stall, at most 6.2 s of lag at the main site |
| `04b45fe` | In that run the second site fell two minutes behind before it caught up. In 69 answers, the status did not name a table that refused readers there; none of them reported health | The status [now names such a table](bugs/status-does-not-name-a-table-that-refuses.md) |
| `532143f8` | A second site that is cut off reopens within 3 s after its head or its copy restarts. If both restart together, it refuses readers until the partition ends (21.7 and 19.3 s). After a power loss of everything it took 9.5 s | Open; [the conditions](who-vouches.md#a-server-that-restarts) are documented |
| All | While one shard is stalled and another has passed a schema change, that table raises 40001 for the whole stall, and the status does not name it. A new gate's first answers name no closed table, and under a backlog the list can be several seconds late | Fixed: [the refusal](bugs/changed-table-refuses-while-another-shard-is-stalled.md), [the status](bugs/status-does-not-name-a-table-that-refuses.md) and [a new gate's](bugs/new-gate-does-not-yet-name-a-table-that-refuses.md). Open for [a table that was renamed or resynced](bugs/renamed-table-refuses-while-another-shard-is-stalled.md) |
| All | An emptied server gives 3F000 or 42P01 until the gate has reached it: usually for 1 to 3 s, and 24 s during a `resync --all`. An old one denies newer tables. `tidemark.consistent_lsn()` always failed first, [as documented](../docs/reading/shards.md). With both emptied, `run` started before its replica and exited, so the replica denied all tables for 76 s until `run` was started again | [The denial](bugs/server-denies-a-name-that-exists.md) is open. Fixed: [during `resync --all`](bugs/emptied-head-denied-tables-during-a-full-resync.md), and [the exit](bugs/run-exited-if-it-started-before-its-databases.md) |
| `54de3553` | **Building a copy from its peer never finished under DDL.** The build's locks held up each schema change on the live copy for 5 s, which then ended the build. The site fell three minutes behind, and later refused readers until the run was abandoned | Fixed: the build gives way, and falls back to the source. Not seen on `532143f8` |
| `0f2cce18` | After a restart, or a change of head, a site refused readers until its backlog was applied: up to 142 s | Fixed: on `532143f8`, a change of head alone cost 3 s at most |
| `0f2cce18` | `pause` reported `reached` while the second site was 47 s short of that LSN | It now [waits for every site](../docs/reference/commands.md#pause), and fails if one is not there |
| `0f2cce18` | With 40 channels and 1.3 DDL statements a second, a replica of two cores fell behind without any fault, because waiting workers polled it. So the passes use 12 channels and less DDL | [Changed](ddl-in-groups.md); this test has not tried that load again |

**Not shown by this test:** more than 300 transactions a second, or 12 channels; a site that is set to wait for closed tables; a second
site that is far away; an old or empty disk on the source. From 2 to 10 minutes into its last pass the cluster was stalled, so those faults,
with most of the partitions, met no moving LSN. With this much DDL, the physical decoder was at work for only a third to three fifths of
the time. Each fault was made once or twice, and the raw records are not kept.

## At the bank's load

This test ran on commit `34f4b8a` and, after the fixes, once more on **`2fe6e39`**, before the gate was rewritten. Figures are from the second pass.
[The scripts](experiments/audit) share no code with Tidemark. [faults.md](fault-costs.md) has what each fault cost.

None of 377,322 reads was wrong or went backward, and no transaction at or below the consistent LSN was lost. In the first
pass, none of 322,526 was.

| Three set-ups at once, on 53 virtual machines | Transactions | Reads | Faults | Minutes |
|---|---|---|---|---|
| The generator at the bank's load; shards, copies, heads, TLS | 28,027,233 | 170,613 | 78 | 19 |
| PostgreSQL 18; the same, and a second site | 2,037,806 | 81,313 | 79 | 21 |
| PostgreSQL 15; `run`, in in-step mode, with 16 MB of queue | 1,262,540 | 125,396 | 32 | 21 |

The faults were kills, pauses, power losses (also of everything), partitions (also one-way), locks, wrong clocks, and full, slow,
old and empty disks. A read of a replica of the generator is compared with the WAL of a second, identical generator. With
PostgreSQL as the source, the expected rows are computed from each writer's count of transactions, and those counts from the
read's LSN.

**The check can fail.** In the first pass, with rows changed behind Tidemark's back, both of these checks reported hundreds of
wrong reads, and `verify` named the rows. A record with altered LSNs was caught too. Of 3,385 reads of rows written near their LSN, 3,365
would have differed one transaction earlier.

### The promises

| Promise | How it was checked | Result |
|---|---|---|
| **Durable, once** | Reads across every crash. At the end, the count and a hash of the tables on every copy, against the source | Held |
| **Whole** | Every answer, of one statement or of a snapshot of up to 50 s, equals the source at its LSN | Held |
| **Forward** | No read has a lower LSN than one that had ended before it began, on any head of its site | Held |
| **Waits** | The capture of a quiet table's channel was frozen for 25 s, and killed for 20 s (on one machine, 62,504 more reads) | Held: lag grew, and no read was wrong |
| **In step** | The distance between the fastest and the slowest channel, in 48,926 samples, was at most the configured skew of 256 kB | Held there. Exceeded once in another run, and [fixed since](in-step.md#the-limit-is-each-copys-own) |
| **Throttles** | All queue disks full at once; for minutes, a queue at its cap | Held: nothing was lost |
| Memory is bounded | A lock of 30 s grew no queue, capture, gate or apply node by more than 24 MB. A pause of 30 s queued 3.6 million changes, 430 MB | Held: with a heap of 512 MB, no process passed 815 MB |
| The batch is atomic | 5 million rows beside normal traffic, in each set-up. Crashes were timed by the table's growth, and all fell before it was visible | Held |
| Rolled-back savepoints stay out | The case that once failed, from 15 and 18, and 69 random transactions across new walsenders | Held |
| Schema changes arrive with their transaction | 1,388 transactions that truncate, or change columns, tables and indexes | Held |
| `fan_out` sees one LSN | 81,401 of the reads | Held |
| `wait` shows your own writes | 9,755 of the reads | Held |
| `pause` holds one LSN | 7,473 reads in five pauses, also across a lost gate | Held |
| A healthy status means fresh data | Of 52,961 answers of `/status` and `/readyz`, none reported health while readers were 4 s behind or refused | Held |
| Errors can be retried | All were 40001 or of class 08 or 57, except for timeouts, `fan_out` once a promotion removes it, and [names that a server cannot know yet](../docs/reading/shards.md). A table was reported not to exist 52 times while it did exist; the three of these errors that were printed came from a head with a full disk. Some 26,600 times that error was right, because the table had been dropped. Two errors at the time of the promotions are unexplained | **Not fully shown** |
| Planned promotion loses nothing | The second site, under load, in 7 s. It had every commit; a key, a check, a foreign key and the sequence worked | Held |
| `--source-lost` is whole, and not below any read | Shards in 10 s, a single-server replica in 9 s. Five commits were above the final LSN | Held |
| Failover times | [faults.md](fault-costs.md) | **Missed** then for a copy, a bookie's slow disk, and capture from PostgreSQL; [measured again since](fault-costs.md#the-failover-goals) |

### Breaking in

3,288 checks ran against three installations: with superusers, with the [plain roles](../docs/operating/security.md#roles), and a cluster with TLS. 17 failed, for reasons that have since been fixed or are [still open](../README.md#known-issues).

| Who | Tried | Result |
|---|---|---|
| An unauthenticated client | Every port, ZooKeeper's and BookKeeper's too: no TLS, no certificate, another authority's certificate, TLS 1.2, garbage, huge lengths, idle connections | Refused; replication went on |
| A web page | Script in a table's name and a session's, in a browser; path traversal, methods, a foreign `Host` | Refused, or shown as text |
| A user of the machine | Passwords and keys in logs, errors, status, the process list and files | None found |
| A reader | Writing, the storage, forbidden tables, the copies' passwords, settings meant to get around the consistency check, shadowed names, locks and temporary objects | Refused; a schema change went on within 20 s |
| A user of the source | 27 hostile names for every kind of object, and odd values; forged schema-change messages; functions in indexes, checks, defaults, casts and operators | No SQL was injected, and no code ran as a superuser |

### Found and fixed

The first pass found these. The second met none of them again, though its later faults no longer fell behind a large backlog, and [some checks had changed](experiments/audit/README.md#reading-the-report).

| Found | Fixed in |
|---|---|
| **A table's owner ran code as Tidemark's role on the source,** through a function in an index | `0e61e88`, `290f66a` |
| **Promotion ran a source user's functions as the replica's superuser,** in indexes and materialized views. [Other places](other-peoples-code.md) were fixed later | `a561871` |
| Status reported health at 185 s of lag with a wrong clock, and understated the lag for minutes after the source's clock had jumped ahead | `dca9190` |
| Status wrongly reported health for seconds after one of several captures restarted | `1c4b321` |
| A reader could stop the replica for good, with a temporary view or an advisory lock, and status gave a false reason | `d52f183` |
| So could a table of 1,600 columns, or a type or schema named like Tidemark's | `d52f183` |
| An index that had been dropped on the source still refused rows on the replica | `19f44be` |
| A takeover behind a large transaction decoded it three times; with more faults, the replica stood still for five minutes | `00a9759` |
| A rebuilt channel showed a resolved LSN much further behind than the skew allows | `471824c` |
| The page answered any `Host`; status showed `No value present` | `ce8b865`, `0a141e1` |

A later rehearsal found two more, which the project's own tests now reproduce. With the queues at their cap, the rebuild of a lost shard
[waited for itself](rebuilding-from-the-source.md#a-rebuild-that-waited-for-itself) (`f6430ee`). And a gate that was cut off
[went on answering as the leader](failover.md#a-leader-that-does-not-know-that-it-was-replaced), with its old LSN (`2029de7`).

[Earlier fault tests](experiments/audit/earlier.md) found one wrong answer, the rolled-back savepoint, and one cluster
that did not come back.

### Not shown

- **Length.** Each pass is an hour of load in all, and each fault was injected once or twice in it. A rare race can hide in that.
- PostgreSQL as the source at the bank's load; in-step mode on shards; a second site that is far away; more than 25 machines in a cluster.
- A failover or restore of the source; an existing ZooKeeper and BookKeeper; TLS to the databases; upgrades; `promote --replica`, or a promotion that is interrupted.
- Most data types and large values: only edge values of a dozen types were compared. The project's own tests cover [the rest](../docs/reference/data.md).
- A flood of connections, and a member's stolen key. [security.md](../docs/operating/security.md) promises nothing against either.
- The raw records are not kept. The counts of reads and samples were matched against the test's reports; the other figures were
  not checked a second time.
- Speed, which is in [performance.md](../docs/performance.md).

## The timetables of the work on growth
Each ran once, at 20 transfers a second with `--ddl 0.3`, longer pauses for the readers and two or three times the limits, on cores that were 85 to 98% busy. The first four ran on `f2c412f3`, the others a little later. **None of 57,651 reads was wrong.**

| Timetable | Reads | Faults | Broken |
|---|--:|--:|---|
| `switchover` | 9,175 | 6 | 12, 13, 168 |
| `replans`, on `single` | 9,108 | 10 | 12, 57 |
| `nodes` | 9,209 | 7 | None |
| `ordinary` | 14,324 | 15 | 49, 136 |
| `growth` | 9,501 | 9 | 12, 13 |
| `growth-by-roll` | 6,334 | 6 | 12, 13, 74 |

| Rule | What it was | Now |
|---|---|---|
| 168 | [Tidemark's own cast passed for the source's](bugs/a-switchover-reported-tidemarks-own-cast.md) | Fixed |
| 49, 136 | [A new gate listed a table that only the first sync had closed](bugs/a-new-gate-listed-the-first-syncs-closed-tables.md) | Fixed |
| 12 in `switchover` | Five calls of a function got 42883, on the site that was being promoted | Open. A promotion withdraws the carried routines until it has made them again, as [the manual](../docs/operating/promotion.md) says |
| 13 in `switchover` | 42501 for 2 to 8 s on the old source, during *convert* | Open, and in the manual. Its new views have no grants until the replica first follows the definitions |
| 13 in the two of growth | 42501 for a schema, on the head of a site that was being added and had never been open | Open. By the times, it lasts from the head's installation until its first LSN brings the grants |
| 12 in the others | [A server with an old or empty disk](bugs/server-denies-a-name-that-exists.md) | Known |
| 57 | The check's own fault. `promote` named its choices for 32 closed partitions, and the check kept only the last 800 characters of that | It keeps 8,000. That pass ended without a promotion |
| 74 | The check's own fault. The `setval` came 0.2 s after the last promoted commit, and only one before such a commit is promised | It asks only then. No one else has reviewed that change |

The passes were not repeated after these fixes.
