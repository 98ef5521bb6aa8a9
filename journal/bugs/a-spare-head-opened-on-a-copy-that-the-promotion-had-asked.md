# A spare head opened on a copy that the promotion had asked, and told nothing

Fixed. Wrong answer.

**Found by.** A model's check of [the proof](a-spare-head-opens-if-no-gate-has-seen-the-promotion.md) that this was unavoidable.

**How it showed.** Tidemark was stopped, and a head with its copy was promoted with `--replica`, while the other copy was up. Tidemark then started without the promoted servers, and the spare head answered without their writes.

**Cause.** The command asks the site's other copies whether the head has been replaced, but wrote nothing there.

**Fix.** After the fence it records the fenced copies on each of the others that answers. The gate reads that record when it connects to a copy, and every second, and keeps the site's heads closed as if it had found those servers promoted.
Fencing the others was rejected: the head's list may be out of date, and they are what is left if the promotion is given up. A record of a server that is not in the site, or that answers as emptied, is dropped.

**Cost.** One more table on a copy, and one query a second for each copy behind a head.

**Test.** `UnreachedHeadTest.aCopyThatWasToldKeepsASpareClosedWhileThePromotedServersAreAway`
