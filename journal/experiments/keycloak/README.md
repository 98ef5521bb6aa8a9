# Keycloak on a replicated source

[`run.py`](run.py) installs Keycloak 26.7.3 with its own migrations on an empty PostgreSQL server, first without Tidemark and then with it. Keycloak
connects as an ordinary role. The script then creates a realm with 20 users, logs each in, finds them on the replica, and runs `tidemark verify`.
Every server listens on loopback only, and all files are removed at the end.

```sh
journal/experiments/keycloak/run.py /usr/lib/postgresql/15/bin --runs 2
```

It needs Python 3.9, `psql` and Maven, which fetches Keycloak (176 MB). Run as root, it needs a user `postgres` for the servers.

| Figure | Meaning |
|---|---|
| `start_s` | From Keycloak's launch until its administrator can log in |
| `migrations_s` | From the first to the last entry in Keycloak's `databasechangelog` |
| `wal_mb` | WAL that the source wrote during `start_s` |
| `catch_up_s` | From then until the replica has all of it, and every table can be read |

With `--frozen`, Tidemark's process is stopped during the installation, so that only its event triggers cost time.

## Results

PostgreSQL 15, one run each. Keycloak, both servers and Tidemark shared **four cores** of a busy machine.

| | `start_s` | `migrations_s` | `wal_mb` | `catch_up_s` | `verify` |
|---|---|---|---|---|---|
| Without Tidemark, before each of the two runs | 22.7, 25.7 | 7.9, 9.5 | 5.1 | | |
| With Tidemark at `4cc38f8` | 33.8 | 13.8 | 6.5 | 2.5 | No difference in 1,723 rows |
| With [schema changes in groups](../../ddl-in-groups.md) | 33.4 | 15.3 | 6.6 | 0.1 | The same |

The migrations take 1.6 to 1.7 times as long. The factor of 6 in the earlier run below did not come back, with the old way of following DDL or the new. In that run
the triggers alone cost a factor of 1.35, so the rest most likely came from other work on its three cores.

**"left out the index"** was a false alarm of Tidemark's: 12 such lines at `4cc38f8`, and none now. The background index builder worked from a table's
definition after a later migration had dropped a column or the table, and took the error for the index's own. It now checks that the definition is
still current before each statement and after a failure (`DdlBacklogTest`).

## An earlier run

PostgreSQL 17.12, one run each. Keycloak, both servers and Tidemark shared **three cores** of a busy machine. Keycloak ran about 1,000 DDL statements and ended with 100 tables.

| | `start_s` | `migrations_s` | `wal_mb` | `catch_up_s` | `verify` |
|---|---|---|---|---|---|
| Without Tidemark | 24.4 | 9.7 | 5.3 | | |
| With Tidemark | 126.6 | 60.3 | 7.4 | 50.9 | No difference in 1,723 rows |
| With Tidemark frozen | 32.5 | 13.1 | 6.7 | 126.5, while tests ran on the same cores | The same |

No table was copied again. The triggers made the migrations 1.35 times slower. With Tidemark running they were 6 times slower, presumably because the replica's
work on each schema change took the same cores; that was not confirmed on separate machines. The replica needed more than two minutes for these changes in all.
