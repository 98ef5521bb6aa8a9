# A spare copy whose disk hung during its rebuild stopped the site

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The copy's server answered, but the rebuild's statement never ended. The queues reached their cap, and the healthy copy stood still too.

**Cause.** A copy that was being built was never given up at the cap, and [the watch on its server](frozen-copy-in-a-rebuild-stops-the-site.md) asks for nothing that needs the disk.

**Fix.** `LoadWatch` reads the progress that PostgreSQL reports for the rebuild's sessions. If they are in a statement and nothing has changed for `apply.give-up`,
and at least 10 s, it tells the controller. That ends the rebuild if the queues are at their cap, and another copy of the shard or another site could go on.
A rebuild that is slow, that sorts, or that holds up nobody is left alone.

**Cost.** One more connection to a server that is being rebuilt. The next try comes after twice `apply.give-up`, and at least 30 s. While the disk hangs, each try
can hold the site for what is left of `apply.give-up` once the queues are full.

**Test.** `OneMachineTest.aSpareCopyWhoseRebuildHangsDoesNotKeepTheQueuesAtTheirCap`.
