# The black-box fault test, on a changing schema

What produced [the check on a changing schema](../../promise-checks.md#on-a-changing-schema). It was written from the documents alone, shares no code with Tidemark or
the lab's checker, and is not part of the build. [`../audit`](../audit) is its predecessor: three busy tables at the bank's load, and
the attempts to break in.

It needs Linux, root, a user `postgres`, `ip`, and Python 3.11 with psycopg2 (Debian's `python3-psycopg2`).

| File | What it does |
|---|---|
| `schema.sql` | The source: about 150 tables, two of them partitioned, one without a key, one with large values |
| `writers.py` | Transfers across eight tables, savepoints, rollbacks, migrations, daily partitions, large transactions |
| `readers.py` | Readers on every head, and watchers of the status, of each copy's skew, and of lock waits on the source |
| `record.py` | Runs both, and writes all that they send and get back to files of JSON lines |
| `history.py`, `judge.py` | Work out the source's state at a read's LSN, and hold the record against each promise |
| `tamper.py`, `tampering.timetable` | Show that the judge can fail, with false entries in a record and with a changed row |
| `timeline.py` | Lists what readers and the status said in a stretch of time |
| `*.timetable` | The faults, by the second. `reopening` and `freezes` are short ones that aim at one finding each |
| `machine.py`, `layout.py` | One machine's part in a run; the machines and Tidemark's configuration |
| `kit.sh`, `local.sh` | Build this checkout and gather what a machine needs; run everything on one machine |

## How a read is judged

Each of 24 writers counts its transactions in its own row of `bank.tellers`. In each transaction it asks the source for a *digest* of the
rows that it changes, before and after: whether the table exists, the number of rows, and a sum of their hashes. It records the
difference, and the source's LSN just before and just after the commit.

A read returns the consistent LSN, all 24 counts, and the digests of some whole tables. The counts must be those that the LSN allows.
Each digest must equal the table's first digest plus the differences of exactly those transactions. The hash covers the names and values
of all columns, so a schema change that arrives early or late is a wrong read too.

## The two set-ups

Both have the machines `client` and `source`, and 12 channels.

- **`single`** adds `run`, with 32 MB of queue, and `replica`.
- **`cluster`** adds `n1` to `n3` with every role; the heads `h1` and `h2`; two shards with the copies `a1`, `a2` and `b1`, `b2`; and a
  second site with the apply node `rn`, the head `rh` and the copy `rc`. It uses TLS, and in-step mode with a skew of 2 MB.

| Fault | |
|---|---|
| `kill`, `freeze` `[SECONDS]`; `stop` | `SIGKILL` or `SIGSTOP` to all of the program's processes; a clean restart |
| `image`, `old`, `empty` | Copies the data directory while the program is frozen; restarts with that copy; restarts with none |
| `cut`, `mute`, `deaf` `SECONDS [OTHERS]` | Drops the packets between these machines and the others: all, outgoing, incoming |
| `lock SECONDS`, `hold SECONDS` | Locks one table's storage on a copy; `tidemark pause` |
| `full SECONDS`, `clock OFFSET SECONDS` | Fills the disk; sets the clock |
| `power`, `slow SECONDS` | Made by whatever runs the machines: unsynced writes are lost; 20 disk operations a second |

The clients reach both sides of every partition.

## On one machine

The folder must not exist, and `postgres` must be able to enter its parent. Partitions, full disks, clocks and power losses are left out.

```sh
./kit.sh /tmp/kit
./local.sh /tmp/kit single  logical  /tmp/kit/single.timetable    /tmp/single  17000
./local.sh /tmp/kit cluster physical /tmp/kit/cluster.timetable   /tmp/cluster 17200
./local.sh /tmp/kit single  logical  /tmp/kit/tampering.timetable /tmp/wrong   17400    # must fail
python3 /tmp/kit/tamper.py /tmp/cluster/settings.json
```

## On many

Use machines that you can throw away, with two cores each, and four for the cluster's client and source. Put the kit on each, and one file
of settings. `disk` is the folder that a power loss or a full disk strikes, and `work` and `logs` are on another disk. `java`, `port`,
`rate` (transfers a second) and `batch_rows` are optional.

```json
{"kind": "single", "decoding": "physical", "kit": "/opt/kit", "disk": "/mnt/data", "work": "/opt/work", "logs": "/opt/logs",
 "hosts": {"client": "vm1", "source": "vm2", "run": "vm3", "replica": "vm4"}}
```

Then run `machine.py SETTINGS NAME STEP` on all of them at once, each step when the one before has ended everywhere:

1. `start`
2. `follow TIMETABLE UNIX_TIME`. After a power loss, `power_on` with the same arguments.
3. `finish`, `promote planned`, `promote lost`
4. `down`, and on the client `judge.py SETTINGS`
