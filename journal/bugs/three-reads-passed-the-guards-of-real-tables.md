# Three reads passed the guards of real tables

**How it showed.** An independent test of real tables found them, and the manual listed them while that layout was off by default.

| Read | Cause | Fix | Not chosen |
|---|---|---|---|
| Without the library, a query that prunes all partitions found no rows | A partitioned table has no access method | Each has a statistics object whose expression the planner evaluates, as a switchover's seal does. A promotion drops them, with the copies that `LIKE` has made | The trigger on logins, which 15 and 16 lack. `session_preload_libraries`, which would lock out Tidemark too if the file is gone. Turning pruning off for the database, and on again in the library |
| While a site was filled, or on an old disk, a table gave 42P01 | The parser fails before any hook of ours | `guard_names.c` gives the error the SQLSTATE 40001 on its way out, until the database is vouched for | Placeholders, as row versions have: they cannot know a name that an old disk has never heard of. Refusing in the hook for schemas, which would refuse the status views too |
| `pg_stats` answered at any time | The catalogs were never guarded. An old disk still has a privilege that has been revoked | It is refused until the database is vouched for | |
| While a site was filled, a schema gave 42501. The promise check met that for 45 s, after a replica had returned empty | The schemas are made before their grants | The same hook takes PostgreSQL's own "permission denied" too, which also covers an old disk that lacks a later grant | Granting early, as row versions do: it cannot help an old disk. Taking every 42501, which would make a refused write look worth another try |

**Cost.** `\d` of a partitioned table shows one more line, and its planning calls one function; not measured. A reader's typing error gives 40001 while the site is closed, with the real message as the detail.

**Left.** A database that is entirely empty has no guards, and denies every name. An error that PL/pgSQL catches keeps its SQLSTATE, and so does every one if `log_min_messages` is above `error`, of which `check` warns.
PostgreSQL does not promise that its hook for the log may change an error.

**Test.** `GuardTest.aDatabaseThatMayBeBehindDeniesNoNameAndShowsNoSample`, and the end of `OperatingRealTablesTest.itRefusesReadersUntilItIsWholeAgain`.
