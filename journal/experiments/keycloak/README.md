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

PostgreSQL 17.12, one run each. Keycloak, both servers and Tidemark shared **three cores** of a busy machine. Keycloak ran about 1,000 DDL statements and ended with 100 tables.

| | `start_s` | `migrations_s` | `wal_mb` | `catch_up_s` | `verify` |
|---|---|---|---|---|---|
| Without Tidemark | 24.4 | 9.7 | 5.3 | | |
| With Tidemark | 126.6 | 60.3 | 7.4 | 50.9 | No difference in 1,723 rows |
| With Tidemark frozen | 32.5 | 13.1 | 6.7 | 126.5, while tests ran on the same cores | The same |

No table was copied again. The triggers made the migrations 1.35 times slower. With Tidemark running they were 6 times slower, presumably because the replica's
work on each schema change took the same cores; that was not confirmed on separate machines. The replica needed more than two minutes for these changes in all.
