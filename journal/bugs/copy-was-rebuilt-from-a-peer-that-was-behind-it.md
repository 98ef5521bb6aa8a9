# A copy was rebuilt from a peer that was behind it

Fixed. Lost data.

**Found by.** A tester of the operator's tools.

**How it showed.** The first site lagged, and the data directory was lost. The second site was rebuilt from the first at once. The source was lost before capture had read the commits again, and
`promote --source-lost` ended without 20 rows that the second site's readers had seen. A shard's second copy fared the same.

**Cause.** New queues begin at the first copies, and any other copy counted as empty, however far it had got.

**Fix.** `CopyRebuild` empties a copy of earlier queues only once the peer has durably applied, or the source's snapshot has passed, all that the copy has published.

**Cost.** After new queues, such a copy stands still until its peer has caught up with it. The status says so.

**Test.** `RestoredMainSiteTest.theSecondSiteIsNotBuiltFromAPeerThatIsBehindIt`.
