# After unseen DDL and a `TRUNCATE`, a kill could leave a channel at a barrier for ever

Fixed. Stop.

**Found by.** The review of the code at the start of this round.

**How it showed.** It took the physical decoder, DDL that fired no trigger, and a kill among that commit's frames.

**Cause.** `pgoutput` describes a table before its `TRUNCATE` and the physical decoder does not, so the channels got different barriers.

**Fix.** Capture now reads [only `pgoutput`'s messages](physical-decoders-rows-are-published-unaudited.md).

**Cost.** None beyond that fix's.

**Test.** `PhysicalDecodingTest.aTruncateAfterUnseenDdlClosesTheTableAsItDoesWithTheWalsender`
