# A promotion that is killed leaves the source stopped, if the next attempt cannot get as far

Open. Harm to the source.

**How it showed.** `promote` is killed after it has stopped the source, and then the replica goes down. The next attempt fails,
and neither database takes writes. The same if that attempt fails in its first checks, as for a slot that is lost. Nothing is lost.

**Cause.** An attempt undoes an earlier one's stop only once it has found the site unfenced, and the source to be the one that is followed.

**What was tried.** Nothing was built. Without the site it cannot be done safely: the killed attempt may have opened the replica, and
opening the source too would leave two writable databases.

**How to avoid it.** Bring the replica back and run `promote` again. Or, if it takes no writes, run the statements that the first attempt printed.

**Test.** `killed_promotion_leaves_the_source_stopped` in `it/known-issues/commands.py`
