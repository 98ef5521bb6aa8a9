# A copy that was rebuilt from its peer lost a cut-off's definitions

Fixed. Lost data.

**Found by.** An independent record of a cluster under faults.

**How it showed.** A cut-off was followed by DDL, and one copy was emptied within 10 s. Once the other had been rebuilt from it, `export --as-of` failed, and a new head gave 55000. `cutoff list` said `kept`.

**Cause.** The collector stores a cut-off's schema when it passes it. A rebuilt copy's collector starts at the peer's last schema change, and so never passed a cut-off below that which the peer had yet to pass.

**Fix.** The rebuild derives those schemas in the peer's snapshot, and stores them (`PeerSnapshot.giveSchemasOfCutoffs`). The peer has passed a later barrier, so it need not have published the cut-off.

**What was rejected.** Letting the new copy's collector look below its start. Readings and reports are pruned up to that start before the collector comes by. To hold them for a cut-off without a schema would hold them for weeks where that is lost already.

**Limits.** A schema that an earlier release has lost stays lost.

**Test.** `KeptCutoffsTest.notARebuildFromThePeer`
