# A table that the read copy has closed refuses, though the spare copy has it

Open. Stall.

**How it showed.** It raises 40001 until its resync, which closes it at every site.

**Cause.** The choice of copy ignores closed tables.

**What was tried.** Nothing yet. The plan: prefer the copy with the fewest closed tables.

**How to avoid it.** Do not change Tidemark's storage tables.

**Test.** `table_refuses_though_the_spare_copy_has_it` in [it/known-issues](../../it/known-issues), expected to fail.
