# Without a gate, a site stays closed if its head and copies restart together

Open. Stop.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** The same holds for a site with two heads. And if two ZooKeeper servers go down together, all three must return.

**Cause.** Nothing is left that can tell a restart from an old disk.

**What was tried.** Nothing was built. If every machine of the site restarts, no fix exists: with the disks of yesterday they would hold just what they held
after a restart yesterday, when they had to answer. If the site's apply nodes run on, they could vouch for an only head as they do for a single server. The head
would then publish only with their permission.

**How to avoid it.** Bring a gate back, or promote the site.

**Test.** `site_without_a_gate_stays_closed_after_a_restart` in [it/known-issues](../../it/known-issues), expected to fail.
