# What DDL costs the source

From a checkout's root, as root, with Debian's `postgresql-15`:

```sh
journal/experiments/ddl-cost/measure.sh load          # 150 tables and 1,950 statements: time and WAL; FOLLOW=1 adds the replica's delay
journal/experiments/ddl-cost/measure.sh load-at-once  # the same in one transaction
journal/experiments/ddl-cost/measure.sh alter         # one ALTER TABLE among 2,000 tables
```

It needs nothing but `./tidemark`, so it also runs from a checkout of `995185f`. The figures are in [schema-tracking.md](../../schema-tracking.md#what-it-costs).

## What it costs the replica
`rig.sh` and `changes.py` time a start and small changes on idle tables, and `archives.sh` does so with the JVM's archives. `under-load.sh` and `steps.py` time each step on `core`, and [`trace`](trace) each statement and turn.
`trace/profile.sh` gives [each stage of a flush](../../what-is-left-of-the-lag.md), and with `knobs.patch` (for `d3be922f`) tries settings in turn within one run.
The figures are in [what-ddl-and-a-start-cost.md](../../what-ddl-and-a-start-cost.md).
