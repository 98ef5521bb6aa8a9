# Findings of the fuzzer that were never traced

From `./tidemark fuzz --seed 3130000 --postgres V15,V16,V17,V18,V19` with `TIDEMARK_LAB_DECODING=physical`, on `d2027c55`. None has been traced, so they may have
nothing to do with the decoder. Each file has its round's steps; see [fuzzing.md](../../../docs/fuzzing.md).

| Seed | Finding |
|---|---|
| 3130033 | `s1.t3` is unknown on the replica at an LSN where the source has it, after the commit in line 837 |
| 3130051 | An `UPDATE` of `"S.4".t14` fails on the source with 42P10, "cannot update table" |
| 3130027 | `CREATE UNIQUE INDEX CONCURRENTLY` waits 15 s for the snapshot of Tidemark's catalog comparison (`tidemark check`) |

Each was replayed once on `eebb082e` with the physical decoder, and gave no finding (in 137, 839 and 1,049 steps for 3130027, 3130033 and 3130051).
They were not replayed on the commit that first showed them, so that does not prove that their causes are gone.
