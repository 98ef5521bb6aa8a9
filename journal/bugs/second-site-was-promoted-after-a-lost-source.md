# After a lost source, a second site was promoted beside the first

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Two operators, or a script for each site, ran `promote --source-lost --yes`. The second printed a warning and went on. Two databases took writes, and one's would have to be given up.

**Cause.** The first promotion may have been a drill, so it only led to a warning.

**Fix.** After a drill the source goes on committing. So the command refuses, with nothing changed, if another site that answers has been promoted with every commit that this one has. To give that site up, name this one with `--replica`;
the queues have been applied by then. A site that does not answer cannot be told from one that is lost.

**Cost.** After a drill on a source that has committed nothing since, the real promotion takes a second command.

**Test.** `StoppedSourceTest.norDoesALostOneUnlessTheOperatorGivesUpTheFirstSite`
