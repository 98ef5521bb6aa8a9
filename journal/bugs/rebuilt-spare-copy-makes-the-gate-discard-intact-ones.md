# After a spare copy was rebuilt from the source, the gate could discard the intact copies of all shards

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** In the promise check, one spare copy was emptied, and nothing else failed. Two seconds after it had been rebuilt, the gate began to rebuild the
copy of each shard that was serving. Readers were refused for minutes. No read was wrong.

**Cause.** `SiteState.reports` took the highest floor of any copy for the site's, so the new spare's counted. The site was 12 s behind, and one shard had waited
three seconds for a row that a key update moves. Its sender was intact, and only slow. Below the floor, such a wait counted as proof that the row will never
come, and `RecoveryPolicy.wholeSite` filled every shard anew.

**Fix.** Only other shards count, and each by the lowest of its copies that can still apply frames. A copy's floor counts only as far as that copy has got,
since a sender that is below its floor may be slow too (`SiteState.skippedBy`).

**Cost.** A shard waits for a slow copy of another, until that has handed the row over, has been away for 10 s, or has lost its frames.

**Test.** `SiteStateTest.aRowIsBelowTheFloorOnlyIfNoCopyOfTheOtherShardCanStillHandItOver`, and `IntactShardsStay` in the simulation's `SPARES`.
