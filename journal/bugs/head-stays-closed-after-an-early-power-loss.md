# A head that loses power soon after it was installed never opened again

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** Every machine of a cluster lost power, two minutes after its first start. The gate then failed with `bad magic number in sequence "lease": 00000000`,
and both sites refused all reads until the pass was ended.

**Cause.** `tidemark.lease` and `tidemark.lease_end` were unlogged sequences, which [a fix](replaced-head-answered-after-an-early-begin.md) had brought. Crash recovery resets them from their initial fork on disk, which is not synced before the next checkpoint.
It happens on PostgreSQL 18.1, and not on 15.20.

**Fix.** They are ordinary sequences.

**Cost.** None: a renewal of the lease wrote WAL already.

**Test.** `HeadPowerLossTest`
