# Hosted sources: no server file, and no superuser flag

## The problem
Hosted PostgreSQL gives its administrator the right to create event triggers and to replicate, but `rolsuper` and often `rolreplication`
stay false, and no role can read the server's files. Tidemark tested those flags, and read the secret that signs its logical messages from the file `pg_control`.

## Where the secret is kept now
The secret has to survive a crash and a failover, be readable inside any user's transaction, and stay out of other people's publications and dumps.
The alternatives were judged from PostgreSQL's behaviour; only the chosen one was built this time.

| Store | Verdict |
|---|---|
| A table, with or without row security | Other people's `FOR ALL TABLES` publishes it, and an ordinary user's `pg_dump` fails on it. Unlogged, it is lost in a crash |
| A sequence or a large object | An ordinary user's `pg_dump` fails, and a superuser's contains the secret |
| A user mapping | Needs a foreign-data wrapper, is in a superuser's dump, and is invisible to a snapshot older than the installation |
| The progress of two replication origins | The only store found that keeps out `pg_read_all_data`, since a function guards it. Rejected: a server has 10 origin slots by default, which its subscriptions need; monitoring tools export the values; and a hosted role may not have the functions |
| **A materialized view that only its owner can read** | Chosen. Not published, not dumped, and `REFRESH` writes the row frozen, so every snapshot sees it. Its query returns the present secret, so a refresh changes nothing |

One thing is worse than with `pg_control`: an uncommitted plain `REFRESH` of the view makes DDL wait. DDL does not make a `REFRESH` wait, because `secret()` releases its lock at once.
From PostgreSQL 16 on, a serializable transaction takes a predicate lock on the view, which blocks no one.

`ALTER DEFAULT PRIVILEGES` would have opened the view to whoever is granted all new tables, so the installation revokes those grants.

## Keeping out pg_read_all_data
At first the secret was a plain value in that view. `pg_read_all_data` has `SELECT` on every relation, so a backup role could forge a schema-change message and run SQL
on the replica. For a while we withdrew the promise that it cannot. We weighed these ways to restore the promise, from PostgreSQL's behaviour:

| Way | Verdict |
|---|---|
| No secret; a row in a table confirms each message, and a `CHECK` on `current_user` keeps out `pg_write_all_data` | Any table whose rows Tidemark can decode is in other people's `FOR ALL TABLES` too, and their subscribers stop at a table that they lack |
| A table with row security | The same, and backup roles have `BYPASSRLS` |
| A large object | `pg_largeobject` is a relation like any other |
| A guard function in an index expression | The planner evaluates it once and keeps the result for the session, so a `CREATE TEMP TABLE`, which runs our trigger, would make the view readable for that session |
| **A guard function in a statistics expression** | Chosen. The planner evaluates it again for every plan, with the querying role's privileges, and `pg_read_all_data` has no `EXECUTE` on it |

That stops every query. But `COPY view TO` makes no plan, and reads materialized views from PostgreSQL 18 on. So the values themselves reveal nothing: each of the
24 rows has a composite value whose only attribute has been dropped, and the secret is a hash of their stored sizes, 6 random bits each. Only
`pg_column_size`, in a query, shows those sizes. Per-column statistics would hold copies of the values, so they are turned off. A call of `secret()` takes 24 µs (the mean of 10,000, on 15).

Both defences rest on behaviour that PostgreSQL does not promise. `SigningSecretTest` therefore attacks them on each of 15 to 19, and must be run on any new release.
A role that may call `pgstattuple` can learn the sum of the sizes, which is a few of the 144 bits. An emptied view can no longer make itself a new secret, so a restored dump has none; its triggers sign nothing anyway.

## Rights are tried, not read
`SourceRights` decodes from a slot that does not exist, and creates an event trigger on a function that does not exist. PostgreSQL checks the right
before the name, so the SQLSTATE answers the question, nothing is written, and none of the user's event triggers fires. Really installing in a transaction
that is rolled back would have proved more, but would have run those triggers and taken locks in a command that promises to change nothing.

Tidemark also used `rolsuper` to decide which functions it could safely call, since anyone can create a schema with one of the names that it uses. The test is now whether the function's owner is
a member of Tidemark's role, and so has nothing to gain. That is true of every superuser, and `tidemark grants` makes it true of the administrator who runs it.

## The model of RDS
The tests have to imitate a hosted service, but stock PostgreSQL has no way to grant `CREATE EVENT TRIGGER`. A superuser with its flags hidden would have passed every other check too, and so proved little.
`HostedService` is instead a plain role behind a proxy, which passes that one statement to a superuser's function and makes the role the owner of the result. So the triggers'
functions run without a superuser's rights, as they would on RDS. The role's rights follow RDS's documentation; the real service was not tried.

## Details that the manual leaves out

### Leaving

`tidemark destroy` lists and removes the slot, the publication, the event triggers, their schema and functions, and the replica
identity that was given to tables without a key. With the last replicator in the database, the schema that `tidemark grants` made
goes too; `--keep-grants` keeps it for a new start. Roles and their rights stay. If the command is interrupted, run it again.
Only a superuser's installation gives back an identity `USING INDEX`. Any other leaves `FULL`, and prints the statement for the table's owner to run.

| What is gone | Command |
|---|---|
| Nothing, or the replica | `tidemark destroy --data-dir DIR`, or `--config FILE` for a cluster. On a cluster's other machines, repeat it for their data directories |
| The data directory | `tidemark destroy --config FILE` or `--source URI`. If the source has several replicators, it lists them; give `--source` and `--slot NAME` |
| The source | Delete the data directories |

With `--json` it prints `from_source`, `folders` and the `others` that stay. The list and the question go to standard error.
