# After a spare copy is rebuilt from the source, the gate can discard the intact copies of all shards

Open. Stop.

**How it showed.** In the promise check, one spare copy was emptied, and nothing else failed. Two seconds after it had been rebuilt, the gate began to rebuild the
copy of each shard that was serving. Readers were refused for minutes. No read was wrong.

**Cause.** `SiteState.reports` takes the highest floor of any copy for the site's, so the new spare's counts. The site was 12 s behind, and one shard had waited
three seconds for a row that a key update moves. Its sender was intact, and only slow. Below the floor, such a wait counts as proof that the row will never
come, and `RecoveryPolicy.wholeSite` fills every shard anew.

**What was tried.** Nothing yet. A shard's floor could be the lowest among its copies that still follow.

**How to avoid it.** While a copy is rebuilt, hold back updates of keys that move rows with large values between shards.

**Test.** `rebuilt_spare_makes_the_gate_discard_intact_copies` in [it/known-issues](../../it/known-issues), expected to fail.
