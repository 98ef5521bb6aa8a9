# A site that is filled again after a promotion stays closed while one of its servers is down

Open. Stop.

**Found by.** A tester of [the fix that closes a promoted site's heads](a-spare-head-opened-beside-the-promoted-one.md), which causes it.

**How it showed.** After a drill, a site's servers were emptied, and one copy was down. It had been fenced, but had never taken writes. The other copy was built, but no head opened.

**Cause.** The gate records every server that it finds fenced, and cannot know that one which is down has been emptied.

**What was tried.** Only the message was changed: it now gives the remedy. To record only the chosen servers was not built: a retired one may be all that a gate sees of a promotion.
Nor was forgetting it once the chosen ones are empty. If the chosen copy is lost, `promote` makes a retired one the primary (`LostChoice`). To a gate that is cut off from it, that looks the same as this case, and a head would open beside the primary.

**How to avoid it.** Bring that server back empty, or take it out of the configuration and run `tidemark reload`.

**Test.** `emptied_site_with_a_retired_copy_down` in [it/known-issues](../../it/known-issues), expected to fail.
