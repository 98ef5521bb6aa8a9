# No gate started after a site was retired without the source

Fixed. Stop.

**Found by.** [Changing sites with mistakes](../changing-sites.md#tried-with-mistakes).

**How it showed.** After a planned promotion, `retire` of the promoted site failed in a minute with "no gate has taken the change up", and the status said that Tidemark was not running. The other site went on answering.

**Cause.** A gate forgot that the missing site had waited for closed tables. Where the queues can go back, that [needs a note on the source](restored-machine-forgets-that-its-site-had-ceased-to-wait.md), which the promotion had closed.

**Fix.** The record keeps a retired site, which publishes nothing and so has not ceased to wait. If its name returns as a site that does not wait, the note is made then.

**Cost.** One LSN in ZooKeeper for each retired name.

**Test.** `ReloadTest.aPromotedSiteIsRetiredWhileTheSourceIsClosed`
