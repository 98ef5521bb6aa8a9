# A lagging site was said to have every commit

Fixed. Wrong answer.

**Found by.** A tester of the fix for [two sites that were promoted at once](two-sites-were-promoted-at-once.md).

**How it showed.** After a lost source, two sites were promoted at about the same time, and the lagging one fenced first. The other's command refused, and said to use the first, "with every commit that this one has". That site lacked 100 rows.

**Cause.** A site that was fenced, and had not decided its final LSN yet, counted as having every LSN.

**Fix.** Such a site counts as being promoted. The command waits for its final LSN, and compares with that. After 60 s it refuses, and says nothing of what that site has.

**Cost.** If the other site's command was killed between its fence and its decision, the refusal takes 60 s.

**Test.** `StoppedSourceTest.aSiteThatIsFencedAndHasNoFinalLsnYetIsNotSaidToHaveEveryCommit`
