# Wider searches

These are too long for the suite. The machine was overloaded, so the fuzzer made few rounds. It had `--seconds 1200 --postgres V15,V16,V17,V18,V19`.

| Search | Commit | Outcome |
|---|---|---|
| `fuzz --seed 6100000 --shards 2 --change-exclude` | `c27e27ef` | No finding in 4 rounds. In the fifth, a query of the fuzzer's own failed on the source |
| `fuzz --seed 6200000`, physical decoder | `c27e27ef` | 11 rounds. [A name that was denied](bugs/a-rename-was-lost-when-the-description-failed.md), since fixed, and [a `SET UNLOGGED` that failed](bugs/set-unlogged-fails-or-locks-early.md) |
| [PostgreSQL 15's regression suite](schema-tracking.md#postgresqls-regression-suite-as-the-workload) as the source | `9c4c2777` | No table wrong in 193 of 217 files, five closed as unsupported. After `alter_table` the replica missed the 120 s to catch up, under overload; that file passed in a shorter run |
| 3,000 random queries and plans against closed tables, on each of 15 to 19, with shards and without | `9c4c2777` | Each was right or got 40001 |
| 50,000 seeds of each kind of simulation | `83859d27` | `PIPELINE`, `CLUSTER`, `RESTORES` and `SAVEPOINTS` pass. `REBUILDS:11375` failed `RebuildsEnd`, which ended the search. There [the invariant was wrong](simulation.md#a-second-loss-is-no-turn) |
| The first 2,000 seeds of `REBUILDS` and about 1,700 from 11,376 on; 6,000 of `SPARES` | `88d61264` | `REBUILDS:13152` found [a bug](bugs/an-empty-copy-counted-as-just-filled.md), as `REBUILDS:11899` [had before](bugs/shards-that-all-lacked-frames-were-filled-one-by-one.md). Both are fixed |
| The first 9,000 seeds of `REBUILDS` and some more; 18,000 of `SPARES` | `50334108` | Three failed. [`REBUILDS:6869`](bugs/a-shard-was-spared-for-a-peer-that-lacked-the-same-row.md) and [`SPARES:13550`](bugs/a-spare-was-rebuilt-for-a-row-that-a-slow-copy-still-had.md) are fixed, and [`REBUILDS:9103`](bugs/a-rebuild-of-all-shards-trims-an-intact-copys-frames.md) is open. After the fixes, only the first 2,000 of `SPARES` were searched again; further seeds may find more |
