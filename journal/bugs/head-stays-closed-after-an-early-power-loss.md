# A head that loses power soon after it was installed never opens again

Open. Stop.

**How it showed.** Every machine of a cluster lost power, two minutes after its first start. The gate then failed with `bad magic number in sequence "lease": 00000000`,
and both sites refused all reads until the pass was ended.

**Cause.** `tidemark.lease` and `tidemark.lease_end` are unlogged sequences. Crash recovery resets them from their initial fork on disk, which is not synced before the next checkpoint.
It happens on PostgreSQL 18.1, and not on 15.20.

**What was tried.** Nothing yet. The plan: make them ordinary sequences.

**How to avoid it.** Run `CHECKPOINT` on a new head. If it has happened, give the head an empty database.

**Test.** `head_opens_after_a_power_loss` in [it/known-issues](../../it/known-issues), expected to fail.
