# Closing the old source

## The problem
After a planned promotion, the source must take no more writes. The first design made it read-only by default and revoked `CONNECT`. Neither binds a superuser, so it grew a trigger on each table, an invalid index on some
partitions, an event trigger, a schema that noted the former grants, and a watch of one to five seconds for writers. Sequences and large objects [could still be changed](bugs/superuser-can-still-change-the-old-source.md).

## The options
| Option | Outcome |
|---|---|
| More guards | PostgreSQL takes no trigger on a sequence, and never fires one on `pg_largeobject_metadata`. `default_tablespace = pg_global` broke a source that was opened again |
| `CONNECTION LIMIT 0` | Superusers pass, and a least-privilege Tidemark does not |
| Shut the server down | Needs its machine, and stops its other databases |
| **`ALLOW_CONNECTIONS false`** | Binds everyone. A plain owner may run it, but only from another database. One statement undoes it |

The last was chosen. It removes about 500 lines, and the watch: writes stop for 1 to 5 s less, and no table is locked for a guard.

## What it costs
- **Tidemark gets no new session either.** Capture drains on those that it has. A resync needs a new one, so if a table is closed at the stop, the command opens the source, waits for the resync, and closes it again.
  If capture loses its stream in that moment, the drain stalls, and the command gives the source back.
- **A command that was killed cannot be finished before the fence,** since the definitions have to be read from inside. Opening the source for that would be undoing another process's stop, and a site that is away
  [may have been promoted meanwhile](bugs/source-is-given-back-beside-a-promoted-site-that-is-away.md). So it prints the statement.
- **`destroy` reaches only the slot,** which is what does harm. PostgreSQL drops a logical slot from any database.
- An administrator can no longer stop the source beforehand on behalf of a role that may not.

## Details that matter
- A backend holds a lock on the database from before it checks `datallowconn` until it is listed in `pg_stat_activity`. The command waits for those locks, and only then ends the sessions.
- The `xmin` of the row in `pg_database` tells whose stop it is, and that nobody has opened the database in between. It is read before the commit, so a commit whose answer is lost can be undone too.
- The stop commits locally. A commit that waits for a standby outlives a kill, and would close the source whenever the standby came back. The next commit, which marks the end of the WAL, waits for both.
- A session with Tidemark's role and an `application_name` of Tidemark's is spared. Whoever has that role can open the database anyway.

## Details that the manual leaves out

### How the source is stopped

From the database `postgres`, or else `template1`, the command runs `ALTER DATABASE ... ALLOW_CONNECTIONS false` on the source, which keeps superusers out too. Then it ends the
database's sessions and background workers, except Tidemark's own and replication connections that are streaming. One statement in another database undoes it:

```sql
ALTER DATABASE ledger ALLOW_CONNECTIONS true;
```

Tidemark's role has to be a superuser, or to own the database and be in `pg_signal_backend` and `pg_read_all_stats`. The command refuses, with nothing changed, if it is not, if the database has
prepared transactions or an enabled subscription, or if a superuser is connected whom the role may not disconnect.

| What happens | The source |
|---|---|
| A table needs a resync at the stop | Is opened until that is done, and closed again |
| A failure, Ctrl-C or SIGTERM before step 2 | Is opened again |
| `kill -9` before step 2 | Stays closed. `promote` prints the statement that opens it; run that, and promote again |
| Anything from step 2 on | Stays closed. If it is opened before the promoted database takes writes, the promotion resumes only with `--source-lost`. If it cannot be asked, the report does not claim to have all rows |

**Run `tidemark destroy` afterwards**, since the slot retains WAL. It drops the slot, and leaves the source closed with Tidemark's other objects inside. If you open it again,
`tidemark destroy --source URI` removes those.
