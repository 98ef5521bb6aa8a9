# The physical decoder's rows were published before its audit, and most were never audited

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** By reading; no wrong row of this decoder is known. With a source that was made to print floats otherwise, the replica showed the physical decoder's value
until a sample met one. Large transactions were never compared.

**Cause.** The audit compared a sample when the slot was advanced.

**Fix.** Only `pgoutput` can prove a row, so it has to decode all of them, and then its rows are the ones to use. The walsender now stays at work
(`AuditedStream`). While the physical decoder keeps up with the DDL, each commit waits until the two have been compared (`CommitDigests`). The handovers, the splicing of streams, the samples and
the advancing of the slot in SQL are gone.

**Cost.** All of the physical decoder's speed: `decoding = "physical"` is now a second opinion, is slower than the default, and keeps a second walsender busy. `check` says so.

**Since reversed.** That cost was judged too high, and [the decoder supplies the rows again](../physical-rows-into-frames.md), trusted for its tests. The audit is again by samples.
A server that prints test values otherwise is now refused at each start.

**Test.** `PhysicalDecodingTest.itYieldsToTheSourceToItsStandbysAndToItsAudit`
