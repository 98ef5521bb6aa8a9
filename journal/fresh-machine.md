# The trial as a new user

## The problem
The tests make their own servers, with a superuser who owns everything and needs no password. They do not show whether the documents alone lead someone to a working replica.

## The trial
One pass on `dc5dd139`, on four cores of a busy machine. It was no fresh machine in the strict sense: Java, Maven and Maven's local repository were already there.

The source was Debian's PostgreSQL 15.18 and the replica 18.1, both straight from `initdb`, with SCRAM passwords. An ordinary role owned the database. It had a partitioned table, a keyless one, an enum,
foreign keys, a GIN index, a view, a materialized view, a function and a reader's grants. pgbench committed 100 or 200 transfers a second, with skewed keys.

| Step | Result |
|---|---|
| `git clone file://...`, and `./tidemark demo` | Built in 21 s. All 5,875 reads were right |
| The README's "Your own databases" | `check` named the missing password, `wal_level` and database, each with a fix that worked. `wait` returned 17 s after `run` was started |
| The archive, unpacked under a path with a space, and run through a link | Worked. `mvn -DskipTests package` took 140 s |
| `cutoff`, `export` and a restore | The restored sums and counts equalled those that a reader got at the cut-off |
| `verify --rows`; `switchover --dry-run`; `destroy` | No difference; see below; no slot was left |
| A switchover | **Left a table closed, and the way back was refused** |
| A running `c980b8b9`, upgraded by the changelog under load | `check` named an `xml` column and its `accept` line. The storage kept its files, 150 reads during the restart were all answered with balanced books, and `verify --rows` found no difference. Hand-made views still answered. A cut-off, an export and a promotion followed |

With the fix (`fb0bc2c2`), the same schema went over and back from the archive, with the verdict `same` both ways. `pg_dump --schema-only` then differed in one line: `public` had lost initdb's comment. It keeps that now, which the test checks.

Not tried: `mvn verify` in that clone, a cluster, systemd and the container.

## What tripped
| Finding | Outcome |
|---|---|
| [An ordinary owner of the database closed tables](bugs/an-ordinary-owner-of-the-database-closed-tables.md), in a switchover and after a promotion's advice | Fixed |
| While a cut-off existed, `switchover --dry-run` left out other obstacles, such as the site's `wal_level` | Fixed |
| `verify` named an index only as `tidemark_data.index_3a5e2525_16512` | It names the kind and the table too |
| A new user's first `verify` exits with 1 if there is a GIN index | As designed. The first page says so now |
| Both releases' archives unpack to `tidemark-0.1.0`, so "beside the old" would overwrite the running one | This release is now 0.2.0 |
| The changelog had `accept` put into the file while the old release ran, whose commands then refused that file | It says to use a copy |
| After `destroy`, `check` on the same replica blames a lost slot, and advises `resync --all` | The manual says to begin with an empty database. The message stays |
| `wait` says "Tidemark is not running" while `run` starts. A write on the replica gets PostgreSQL's hint to add a trigger | The manual mentions both |
| `destroy` lists over 100 objects, one on each line. The status once called a `setval` a schema change | Left |
| `switchover` exits with 0 if its comparison is `incomplete`, also for a closed table | Left, since DDL during the comparison gives that verdict too. The drill says to check it |

## The manual
The pages for operators and readers were rewritten where a sentence lacked its subject or packed several cases. A search of the code for each quoted name and option found none that is gone.
Four statements of the runbook were stale: a restart for `on-closed-table`, removing a node by editing the file, that one table's failure does not hold the replica back, and how much WAL the source retains beside replicated queues.
