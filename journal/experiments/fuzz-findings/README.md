# Findings of the fuzzer that were not traced at once

From `./tidemark fuzz --seed 3130000 --postgres V15,V16,V17,V18,V19` with `TIDEMARK_LAB_DECODING=physical`, on `d2027c55`. None seems to have to do
with the decoder. Each file has its round's steps; see [fuzzing.md](../../../docs/internals/fuzzing.md).

| Seed | Finding | The bug that fits it, now fixed and with a test |
|---|---|---|
| 3130033 | `s1.t3` is unknown on the replica at an LSN where the source has it, after the commit in line 837 | [A dropped type came back](../../bugs/a-comparison-brought-a-dropped-type-back.md) |
| 3130051 | An `UPDATE` of `"S.4".t14` fails on the source with 42P10, "cannot update table" | [DDL in an old snapshot](../../bugs/a-rewrite-in-an-old-snapshot-left-the-old-values.md) |
| 3130027 | `CREATE UNIQUE INDEX CONCURRENTLY` waits 15 s for the snapshot of Tidemark's catalog comparison (`tidemark check`) | [A wait for `check`](../../bugs/an-index-build-waited-for-the-check.md) |

Each was replayed once on `eebb082e` with the physical decoder, and gave no finding (in 137, 839 and 1,049 steps for 3130027, 3130033 and 3130051).
They were not replayed on the commit that first showed them, so that does not prove that their causes are gone.

## A read that mixed the old patterns and the new

`--seed 5300006 --change-exclude --postgres V15,V16,V17,V18,V19`, on one server. While the patterns of the last line took effect, one snapshot showed
the parent `public.t5` without the children that were leaving, and did not yet know a table that was joining.
[A new selection took effect table by table](../../bugs/a-new-selection-took-effect-table-by-table.md), which is fixed.
With the fix, that seed ran once more for 1,559 steps without a finding. The finding was a race, so that alone proves little.
