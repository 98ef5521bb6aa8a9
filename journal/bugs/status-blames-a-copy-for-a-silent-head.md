# The status blamed a healthy copy while the head was silent

Fixed. Status.

**Found by.** The promise check at format 6.

**How it showed.** It said "committing the consistent LSN is slow", and named the copy.

**Cause.** One reason stood for both.

**Fix.** `BottleneckFinder` names the head if every copy that is read has published more than the site has.

**Cost.** None.

**Test.** `ObservedHealthTest.aHeadThatHoldsItsSiteUpIsNamed`
