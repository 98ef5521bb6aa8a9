# Findings of the fuzzer that are still open

From `./tidemark fuzz --seed 3130000 --postgres V15,V16,V17,V18,V19` with `TIDEMARK_LAB_DECODING=physical`, on `d2027c55`. None has been traced, so they may have
nothing to do with the decoder. Each file has its round's steps; see [fuzzing.md](../../../docs/fuzzing.md).

| Seed | Finding |
|---|---|
| 3130033 | `s1.t3` is unknown on the replica at an LSN where the source has it, after the commit in line 837 |
| 3130051 | An `UPDATE` of `"S.4".t14` fails on the source with 42P10, "cannot update table" |
| 3130027 | `CREATE UNIQUE INDEX CONCURRENTLY` waits 15 s for the snapshot of Tidemark's catalog comparison (`tidemark check`) |
