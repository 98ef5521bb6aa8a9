# After unseen DDL and a `TRUNCATE`, a kill could leave a channel at a barrier for ever

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** It took the physical decoder, DDL that fired no trigger, and a kill among that commit's frames.

**Cause.** `pgoutput` describes a table before its `TRUNCATE` and the physical decoder does not, so the channels got different barriers.

**Fix.** The physical decoder describes the table too, by the catalogs as its transaction saw them. `it.wal` compares that description with `pgoutput`'s.

**Cost.** None.

**Test.** `PhysicalDecodingTest.aTruncateAfterUnseenDdlClosesTheTableAsItDoesWithTheWalsender`
