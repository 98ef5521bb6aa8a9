# A restored machine forgot that its site had ceased to wait for closed tables

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A site that waits was set to `continue`, and showed a closed table. The data directory and the replica both returned to an image from before that, with
the setting of its time, and the slot had not moved on. The replica then opened just before the closing, below what readers had seen.

**Cause.** The record of since when the site has waited was only on the disks that went back.

**Fix.** Where the queues can go back, a gate first raises one of the [notes on the source](../../docs/operating/source.md#notes-on-the-source) when a site ceases to wait, and so do new queues.
The record counts only once the source has shown that it is not older than that (`UnwaitedRecord`).

**Cost.** There, no gate starts after such a change until the source answers. Its log says so. The record has a new field.

**Test.** `NewQueuesTest.aMachineThatGoesBackToWhenItsSiteWaitedStaysClosed`.
