# A generated column looked changed for ever if its text search had an accent in its name

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** With `to_tsvector('français', t)` and a configuration of the user's own, the look at the catalogs always found another basis than the trigger had reported.
From reading, it then closed the table again whenever a resync began, without end. The replica refuses such a table in any case.

**Cause.** [The look](a-generated-column-outlived-a-change-on-the-source.md) sends only the ASCII characters of an expression back to the source, and so did not find the configuration.

**Fix.** It leaves such a column out.

**Cost.** None.

**Test.** `TriggerReportsTest.aColumnKeepsItsBasisWhateverItsTextSearchIsCalled`
