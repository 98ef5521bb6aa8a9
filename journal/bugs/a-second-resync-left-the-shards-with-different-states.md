# A second `resync --all` left the shards with former states that did not fit together

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** One shard had published nothing since a resync of all tables, so that was run again, and the source was lost meanwhile. `promote` refused:
"the site is being filled anew, and cannot go back to its state from before".

**Cause.** A shard that had not moved since its sync took that sync for unfinished on the others. It kept its state from before the first resync, and discarded
the one that the other shards kept.

**Fix.** Each shard is told which set-up is being replaced before it is emptied. A state of that set-up is kept, whether or not it has moved.

**Cost.** None.

**Test.** `FormerStateTest.allShardsKeepTheSameStateThroughASecondResync`
