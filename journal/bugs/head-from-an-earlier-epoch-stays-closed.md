# Without a gate, a head whose disk is from before its last restart stays closed

Open. Stop.

**How it showed.** The conditions of cluster.md hold, but the site's apply node does not reopen the head.

**Cause.** It wants the copies' fence to be the head's epoch, and each restart takes a new epoch.

**What was tried.** Nothing yet. The plan: give a site's only head the epoch of the fence.

**How to avoid it.** Bring a gate back.

**Test.** `head_from_an_earlier_epoch_does_not_reopen_without_a_gate` in [it/known-issues](../../it/known-issues), expected to fail.
