# A promotion that was killed left the source stopped, if the next attempt could not get as far

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** `promote` was killed after it had stopped the source, and then the replica went down. The next attempt failed, and neither database took writes.

**Cause.** Only the site knew how the source had been, and whether it had been fenced.

**Fix.** The source itself now holds both (`SourceStop`): a note of how it was, and a mark, committed just before the fence, that the stop is final. An attempt that fails for any reason undoes a stop that is not final.
Only one attempt at a time works on a source. From the mark on the source stays stopped, as it does behind the fence: without the site, nobody can tell the two apart.

**Cost.** A schema on the source while it is stopped. `tidemark_data.source_access` is gone from the layout.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
