# A second site could be promoted from a source that was stopped for the first

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After a planned promotion of one site, a planned promotion of another succeeded. Both databases took writes, and both reports said that they had all rows.

**Cause.** A source that was stopped already was taken for one that an administrator had stopped.

**Fix.** The note on the source names the site that it was stopped for, and a planned promotion of any other is refused while that stop is final and in force. A promotion with `--source-lost` asks no source,
and an earlier one may have been a drill. So it is not refused, but before it asks, it names the sites that answer and have been promoted.

**Cost.** With several sites, `promote` waits up to 5 s for those that do not answer.

**Test.** `StoppedSourceTest.aSourceThatIsStoppedForOneSiteServesNoOtherAndIsNotGivenBack`
