# An error from a user's function stopped a promotion behind the fence

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role's function raised 40001 while its policy was made. The promotion stopped there at every attempt, and
neither database took writes. So did 08006 and XX000, and 55P03 was tried again for ever.

**Cause.** The SQLSTATE decided whether a failure is temporary, and a function can choose it.

**Fix.** An error that comes from a `RAISE` is never temporary, and neither is XX000, which plain SQL can cause. The step is listed, and
tried again by the next `promote`.

**Cost.** None. A function that [never returns](endless-function-holds-up-a-promotion.md) still holds a promotion up.

**Test.** `DuringConversionTest.anErrorThatAFunctionChoosesStopsNothing`
