# The recorder of the fault runs

What produced [docs/faults.md](../../../docs/faults.md). It is kept as it ran, and is not part of the build. It was written from the documents
alone, and shares no code with Tidemark or the lab's checker. It needs Linux, root, `psql`, Python 3 and a user `postgres`.

| File | What it does |
|---|---|
| `real.sql` | The source's tables, and the function that is one transaction. Writer 32 also changes the schema, and 33 writes large transactions |
| `Real.java` | 36 writers on the source and readers on each head. Writers 34 and 35 wait for their own writes. It only records |
| `real.py` | Judges that record: every row follows from each writer's count, and the counts from the LSN |
| `Gen.java` | Readers for the generator's `bank`. It judges them against the log of a second, identical generator |
| `status.py` | Holds `/status`, `/readyz` and `pause` against what readers saw, sorts the errors, and prints what each fault cost |
| `machine.sh` | One machine's part: it starts its role, follows a timetable of faults, and at the end compares every copy with the source |
| `*.tour` | The timetables. `capped.tour` wants `AUDIT_BIG=200000` and `AUDIT_PACE=30` in `local.sh` |
| `savepoints.py` | Random nested savepoints, with schema changes and new walsenders among them; it compares after each transaction |
| `savepoint.sh`, `savepoint.sql` | The rolled-back savepoint that reached the replica: through Tidemark, and with PostgreSQL alone (`psql -v more=3000`) |
| `kit.sh`, `local.sh` | Gather what a machine needs; play all machines on this one |

## On one machine

Each takes about eight minutes, and they can run side by side. The folders must not exist, and `postgres` must be able to enter their parent.

```sh
./kit.sh /tmp/kit
./local.sh /tmp/kit lone      lone.tour    /tmp/lone      17000    # "tidemark run", in step, with a small queue cap
./local.sh /tmp/kit postgres  cluster.tour /tmp/postgres  17500    # shards, copies and heads, from PostgreSQL
./local.sh /tmp/kit generator cluster.tour /tmp/generator 18000    # the same from the generator, with two captures
```

## On many

Put the kit on each machine, and set these. The first line of a `.tour` says which machine is which.

| Variable | |
|---|---|
| `AUDIT_KIND`, `AUDIT_KIT` | `lone`, `postgres` or `generator`; the kit's folder |
| `AUDIT_HOSTS`, `AUDIT_INDEX` | All 25 names (4 for `lone`), with spaces between them; this one's place among them, from 0 |
| `AUDIT_DISK`, `AUDIT_WORK`, `AUDIT_LOG` | Folders for what a power loss should strike, for what it should not, and for the record |
| `AUDIT_JAVA`, `AUDIT_PG` | Optional: a `java` of 17 or newer, and another PostgreSQL than the kit's 18 |

Then run on all of them `machine.sh start`, `record`, `tour FILE UNIX_TIME`, `finish` and `report`, each step after the one before.
Power losses and partitions are left to whatever runs the machines; `machine.sh up` starts a role again. For `lone`, copy machine 2's `pauses` to machine 0 before the report.

## Reading the report

`VIOLATIONS` (or `wrong`), `at another LSN`, `beyond` and `denied while it existed` must be 0, every table `EQUAL`, and no line may begin with `GREEN` or `LSN ABOVE`.
Errors other than 40001 and classes 08 and 57 are listed. Two kinds are right: 42P01 for `extra`, which comes and goes, and 42P01 or 3F000 from a head or
lone replica that has just returned empty.
