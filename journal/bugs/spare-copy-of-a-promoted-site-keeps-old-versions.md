# The spare copy of a promoted site is still fed, and never removes old row versions

Open. Stop.

**Found by.** A tester of [the fix that closes a promoted site's heads](a-spare-head-opened-beside-the-promoted-one.md), which causes it.

**How it showed.** One head and copy were promoted, and a second site kept the nodes running. After 15,000 updates the other copy had removed no old version. Its disk would fill, while the status calls it given up.

**Cause.** A copy keeps every version from the LSN that its head has published, and no head publishes any more.

**What was tried.** Nothing was built. A head that opens again starts at that LSN. To remove versions beyond it, three bounds would have to move: the gate's (`SiteState.rowVersionHorizon`), that of moved rows, and the pins,
which only an active head reports. A new gate knows none, and may not take that for their absence.
And the versions are of use: if a chosen copy is lost before the promotion ends, its peer has to go back to the final LSN (`LostChoice`).
To stop feeding the copy instead would turn every drill on a spare copy into a rebuild of the site.

**How to avoid it.** Take the site out with `tidemark retire`, or empty its promoted servers.

**Test.** `spare_copy_of_a_promoted_site_keeps_old_versions` in [it/known-issues](../../it/known-issues), expected to fail.
