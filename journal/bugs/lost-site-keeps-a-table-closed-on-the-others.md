# A site that is down keeps a resynced table closed on the others

Open. Stop.

**How it showed.** It happens with `queue.copies = 1`, and lasts until that site is back.

**Cause.** The resync waits until every copy has its rows.

**What was tried.** Nothing yet. The plan: let the message that opens a table count its pieces, so that a copy which lacks one closes it by
itself.

**How to avoid it.** Use three bookies with several sites.

**Test.** `lost_second_site_keeps_a_table_closed_on_the_first` in [it/known-issues](../../it/known-issues), expected to fail.
