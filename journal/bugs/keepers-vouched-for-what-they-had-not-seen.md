# Keepers vouched for what they had not seen

The first two were known from [an independent test](../an-independent-test-of-the-keepers.md#a-second-test). [A reading of all their code](../a-reading-of-the-keepers.md) and the widened simulation found the others. No release had keepers.

| What happened | Cause | Fix |
|---|---|---|
| The source was restored while one keeper lagged, one had an empty disk and the third was silent. The promotion claimed every commit | An old or empty disk counted again once it had caught up, with whatever answered at the source's address | It counts only once capture has accepted that run. Capture takes a new run only from a majority of whole disks, or from all keepers |
| Sessions kept a `synchronous_commit = off` that came and went before any keeper looked, and the promotion claimed their commits | Nothing shows another session's value | The source counts the changes of `pg_db_role_setting`. If that count has moved unwatched, all sessions of that moment are named until they end (`UnvouchedSessions`) |
| With `on` for the database and `off` for the server, the sessions from before the database's setting went unnamed | That setting hides the server's value from a keeper | While it is there, no change of the count passes for watched |
| `status` said "protected" while no keeper could open a session, and so could not see the list | Only the stream was asked about | A keeper that has not looked for 10 s has a problem |
| A keeper that skipped a backlog confirmed it, and then followed a restored source (`HONEST:26229`) | It had no WAL to compare | It starts 64 kB before the source's end |
| A keeper's look at a new primary was ignored until it had followed the failover (`HONEST:62988`) | Only the rules of the latest history counted | A change that has no LSN yet counts from any |
| With a login trigger that writes, the only keeper stalled all commits for 12 s in every 13 | Its login waited for itself. It fell back on a login without the database, and ended that stream before it tried the usual one again | It logs in while it still confirms |

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who says that a run has all earlier commits | Capture, which asks the keepers anyway and records its answer | Each keeper could remember since which run it is whole. But nobody would record that a majority had once agreed, so a disk that was replaced a year ago would still be a doubt |
| Most disks are new, and all keepers answer | Go on, with a warning in capture's log | No wait could save anything, and that is how keepers are first turned on |
| Which sessions to doubt | Those that are there when the count is found to have moved, within a minute after a break in the watch. The statistics can lag that long | All that began during a break: each restart of `run` would leave a pool unprotected. Each change of the count: so would any `ALTER ROLE ... SET` |
| A keeper with a new disk doubts every session | Another that knows of the same count, and does not doubt it, clears it | A new disk would otherwise cost the pool a reconnection |

**Cost.** If any role or database has had a setting since the server last crashed, the sessions that are there when keepers are first turned on have to end before the source is protected.
After a restart of the source, capture waits for the third keeper if one of the other two may have an old or empty disk.

**We trusted the count too far.** [An independent test](../an-independent-test-of-what-keepers-claim.md) got false claims in three ways:

| The count | Now |
|---|---|
| Came back to its former value after a crash | It is compared together with the time at which the statistics began |
| Was zero on a promoted standby, whose sessions live on | A new timeline counts as a change, and the watch begins anew with each run |
| Moved late, since the session that made the change stayed in a transaction | A move that no change seen in the last minute explains counts as unwatched. **Until it moves, the claim is still false.** Doubting every session beside any open transaction would leave the source unprotected during each long report that spans a restart |

**What cannot be known.** A commit's record does not say whether it waited. So the report no longer says only that every commit is there. It names what keepers cannot vouch for: a session's own `SET`, a cancelled wait, a setting that was weakened out of their sight, and what a failover lost.
The exit code stays 0, since those hold for every promotion, and for a synchronous standby too. It is 1 wherever there is evidence of a doubt.

**Tests.** The simulation now restores the source beside old and empty disks, which it had ruled out, and excuses only an exemption that began after the last look. `CATCHING_UP_IS_ENOUGH`, `CAPTURE_COUNTS_ANY_DISK` and `TRUSTS_WHAT_IT_HAS_NOT_WATCHED` are the former behaviours, and each is caught. 150,000 seeds of `HONEST` pass. Its count never lags, and is never cleared.
On real processes, in `KeeperTest`: `oneWithAnEmptyDiskDoesNotCountByFollowingARestoredSource`, `commitsThatMayNotWaitAreUnprotected`, `aClosedDatabaseNeeds…` and `aCommitThatHasLockedACatalog…`, each of which fails on the former code, and `theyFollowAFailover…`. The late count takes over a minute, and was tried by hand.
