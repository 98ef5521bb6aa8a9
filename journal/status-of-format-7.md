# The status at format 7

This is how things stood at `04c07c65`. Its leads still hold, unless [the present status](status.md) or the index of bugs says otherwise.

Only bugs have been fixed since `c97154d8`. [The index](bugs/README.md) has each, and [the README](../README.md#known-issues) the open ones. [The goals of that release](goals-of-format-6.md) are on a page of their own.

The unreleased work on growth is the commit `94ff4fc9`. That is its last tree; its single commits are gone.

| Entries | Lost data | Wrong answer | Security | Stop | Harm to the source | Stall | Status |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fixed since | 35 | 79 | 56 | 92 | 6 | 24 | 28 |
| Open | 2 | 9, and 2 called unavoidable | 3 | 28 | 7 | 17 | 3 |

Many open entries are the remainders of fixed ones. `core` and `node` gained 17,000 lines and lost 2,900. [What that costs](what-the-fixes-of-format-7-cost.md): about 7% more CPU on the source. Under logical decoding it is 0.3 s of lag, and [seconds after a large commit](no-streaming.md#cost).
What came after `47c6d030` has not been in the bench: the slot's copy, the owners in each look, and two more tables in the readers' guard.

## Do first
1. **Losses.** [A cut-off can lack a table](bugs/a-cutoff-in-a-transaction-lacks-a-table-in-its-resync.md) where the source cannot know of the resync. Keeping the table was never built. Three attempts have narrowed [DDL that cannot be printed](bugs/ddl-that-cannot-be-printed-holds-back-the-grants.md).
2. **Wrong answers whose fix was built and dropped:** [DDL that fires no trigger](bugs/ddl-that-the-look-at-the-catalogs-misses.md), where a count of dead catalog rows cost an ordinary cut-off its table, and [an old disk's functions](bugs/an-old-disk-answers-by-definitions-that-read-no-table.md), whose guard gave wrong answers itself.
3. **Wrong answers that were narrowed:** the splice, text search, new labels at a cut-off, and [plans that outlast a change of state](bugs/a-plan-outlasts-an-unconfirmed-change-of-state.md). Most of what is left reads no table, and so passes no guard.
4. **Leaks:** barriers end [the reader's cheap operator](bugs/a-reader-can-have-its-condition-tested-first.md), but made joins and some look-ups 30 to 100 times slower, and were not kept.
5. **Stops after plain use or one fault, for which nothing was built:** a read on a frozen copy (it ends after 30 s on 18, and hangs on 15), four of `plain-role`, the lock table of a parent's readers (`check` only warns), a row that fills its page, and the lowest `interval`. Nor for six of the seven that harm the source.

## Remains of fixes, with no open entry or case
- Seen once in [the last promise check](../docs/internals/promises.md#results), and not traced: 42501 for a short-lived table, a status that understated the lag for a moment, and a needless resync.
- After `REASSIGN OWNED`, a role that owned only views and routines keeps them for some seconds. A job that drops inactive slots still takes that of a Tidemark that is stopped or restarting.
- Leads of the last tests: `destroy` after a switchover leaves a role's setting; from 18 to 15 and back, partitions' `NOT NULL` constraints get other names; an altered dictionary also refuses `jsonb @@`. By reading, `raiseUnwaited` may open a site past another shard's quarantined table after a lost data directory.
- The entries of fixed bugs list gaps that were found by reading: a wait beside a source that reverts with its memory; two in the guard of replaced routines; a definer's routine in a promotion with `plain-role`; a snapshot from between the installation and the slot.
- `--others-stopped` cannot be checked. An independent reader agreed, but holds that a majority's lease for heads would do without that word, at the price of a third location and of reads without a gate.
- By reading: undecodable role names can collide in a source that is not UTF8. `RestoreExemption` writes arrays with index 0 into `pg_db_role_setting`, which nobody has reviewed.
- A cloned replica passes for the original's with `[existing]` if it has the data directory or `moved-replica`. If no database answers, a stale data directory decides the direction. A view from before a change of columns blocks the way back.
- DDL in a transaction that is open across an upgrade from format 5 acts late. DDL in a sync's first moment keeps a waiting site closed. The comparison of the catalogs runs only in a switchover.
- A large row still needs one array, and the bound on a reading counts text.
- Only read, and not tried: the audit's samples, a sequence near its limit, a view that an upgrade cannot make, late settings, a former source's guards after `destroy`, a keyless row of 2 MB that is loaded and deleted in one batch, and the stalls in the old goals.
- Seen, and not traced: a renamed label beside an open large writer held the LSN for 90 s; a migration stalled a head for 27 s at a round trip of 200 ms; a standby of a replica gives 0A000; `check` refuses a moved replica that `run` accepts.

## Not taken from `94ff4fc9`
Fixes that need its features, or have no test: a node that woke blames a sound copy; `resync --all` beside a promoted first site; declared indexes after the loss of every server; a lost connection changes the decoder twice; a ZooKeeper leader waits long for followers.
Of the ten promises that its last check broke, 21 and 82 were tried here, 12, 22, 39 and 43 are open bugs, and 27 and 89 concern its features. 20 and 25 broke under overload, and were not tried.

## What was run
| Run | Commit | Outcome |
|---|---|---|
| All tests, on a busy machine | `e6a2e3af` | Five causes of failures. Four came from fixes: a grant that a list lacked, two tests with one table, a trigger that sent its plan to the client, and a refusal that could not be accepted. The fifth was a race in `OpeningTest` |
| `.ci/run` | `cbff57b8` | Two tests failed through races of their own. In `UnnotedCommitTest`, each try's note held up the next try; that repeats when forced. `LostCopyOrHeadTest` locked the gate's row under `REPEATABLE READ`. Only tests have changed since |
| A record of a cluster, checked independently | `06bcb290` | 35,302 reads on 16 and 18, under half-cut and delayed links, full, old and empty disks, and a restored source. None was wrong. No time was judged |
| [The promise check](../docs/internals/promises.md), on idle cores with its own limits | `84a9757d` | 71,420 reads under 81 faults, none wrong. It broke six promises. An author of fixes started it; its rules are an independent test's |
| [The same](promise-checks.md), run independently on four cores | `47c6d030` | 52,901 reads under 72 faults, none wrong. It broke 13 promises about errors, times and the status. Three causes are fixed |
| Interleaved large transactions, savepoints and DDL, checked independently | `47c6d030` | 7,184 answers under 143 faults, with both decoders. None was wrong |
| `RandomSwitchoverTest`, about 30 seeds on 15 and on 18, and two between them | Up to `a9a7d64e` | Seven bugs, now fixed |
| The cases of the groups `forward`, `rights`, `cutoffs` and `failover` | `cbff57b8` | 114 of 116. `resync_of_all_ends_a_cutoff_unasked` does not confirm its cut-off, and passed once it did. The wait for an LSN from before an offset is open |

Twenty-three independent tests have found about 150 bugs, about a third of them caused by a fix. Each of them found something.
**Nobody has attacked the changes after `d7694cb6`,** which include the repairs of the last nine finds. Of the earlier ones, those for contested names, restored former sources and lagging copies were not tried.

- **Not tried:** faults at the bank's load on idle cores, a pooler in front of a head, and faults during waits.
- **Not repeated five times on two cores:** most tests from before `06bcb290`, and of the later ones those of the index build, `cutoff create`, `destroy`, restored former sources, the upgrade of two nodes, `RandomSwitchoverTest`, and the additions to `UpgradeTest`, `SiteStateTest` and `SlotProblemsTest`.
- **Not seen failing without their fix:** `InterruptedSwitchoverTest`, `SameMeaningAfterPromotionTest`, `FrozenHeadTest`, `ReusedNumbersTest`, `RolesInOtherEncodingsTest`, `SkewStepsTest`, `TlsIdentityTest`,
  the new methods or steps of `RestoredAfterSwitchoverTest`, `UpgradeObstaclesTest`, `CutoffsTest`, `LocalUsersTest`, `ServerTimerTest`, `SpareServersTest`, `RememberedDirectionTest`, `DroppedSlotTest` and `UpgradeTest`, and some smaller ones. Where a test covers several bugs, mostly only its first assertion was.
- The finders' cases were run again for most fixes, but not for about 50. Five fixes have no test in the suite.
- **Not built:** the fuzzer's steps for restores, upgrades and takeovers; a simulation that changes the file during a partition; rules of the promise check for all but 20 of [promises 101 to 246](../it/promise-check/further-promises.md).
  The fixture's databases still belong to a superuser, its reader has only the tables that exist at the start, and `bench --readers` reads as a superuser. `docs/performance.md` has the release's figures.

## Changed tests
Most were read independently; the removed cases of fixed bugs were not compared with the tests that replace them.

- **Laxer:** the checker excuses 42501 until a server has first answered, and the fuzzer until it settles. `DefaultPrivilegesTest` allows the grants on new objects.
  `QuietScenario` stops its load if its script is late. `MemoryPeaks` takes fewer samples. `VerifyAcrossChangesTest` uses one job. `RestoredShardedSiteTest` forges its cursor in trimmed frames.
  Counts of slots allow the one of the second decoding. The simulation excuses a broken chain while old queues run beside newer copies. The promise check opens the closed table before `idle` if a site waits.
- The test of [many excluded columns](bugs/excluded-columns-filled-the-heap.md) checks one class's allocations, where a case ran the whole. That of a taken name expects 55000, where its case asked for the administrator's rows.
- `OneMachineTest.theHeadsReadersLeaveTheWorkersTheirConnections` reads through a session from before, since a full head now refuses superusers too.
- Since no walsender streams, `DecodingTraps`, `RetriedDdlTest` and the logical variants of `AnyDataTest`, `EarlyWritesTest` and `BacklogTest` ask for no early writes. The fuzzer may no longer stage an open transaction. The scenarios do not watch the WAL of the slot's copy.
- The promise check excuses the time for which the source keeps a table closed (21), and the 40001 after its own replacement of a function (40). That goes by the message alone, and should check that a replacement was made. Rule 80 excuses `resync --all`, which is told to give the cut-offs up.
- `OpeningTest` no longer holds its lock beside `CREATE TABLE AS`, whose resync ended that session. An independent reader missed such tables there, so a further step has them at a waiting site; that step was not read. `ReadersMeanwhileTest` got a deadline.
- `LastRevokeTest`'s rename under a view keeps readings away, so it misses a view that is lost after one. That bug is open, and its case renames a function, not a table.
- Two more cases of the group `cutoffs` lack the confirmation, and one of them passes for that reason.
- **Timing:** `HugeValuesTest` no longer starts beside the heaviest tests, after a timeout at a load average of 400. `ServerTimerTest` follows the product's new floor.
- Suspects that were left alone, since they did not fail: logs that must have no warning, tests that forbid a handover, timeouts of their own, `OpeningTest`'s wait for any sleeping session, and a stray reconnection in `SplicedStreamTest`.
