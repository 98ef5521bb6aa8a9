# A resumed promotion said that it had all rows, though the source had taken writes again

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A promotion failed behind the fence, and the source was opened again and took commits. Then it was stopped
again by hand, or was lost. The next `promote` finished, and reported that it had all rows.

**Cause.** The resumed promotion only asked whether the source was stopped now, and took no answer for a yes.

**Fix.** The fence stores the `xmin` of the two catalog rows that the stop has changed (`SourceAccess.version`). If either differs,
the promotion needs `--source-lost`. If the source cannot be asked, it finishes, and reports as for a lost source.

**Cost.** Any `ALTER DATABASE` or grant on the source's database between the fence and the opening counts as opening it. The stored
inputs of a promotion have a new field.

**Test.** `StoppedSourceTest.aSourceThatWasOpenedAgainBehindTheFenceIsNotSaidToBeComplete`, `norIsOneThatCannotBeAskedWhetherItWas`
