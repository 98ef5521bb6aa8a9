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
