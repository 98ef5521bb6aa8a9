# A reader's column grant passed to another column

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** The source dropped `contact` and renamed `card` to `contact` in one transaction. A reader who had been granted only the
old `contact` read the card numbers.

**Cause.** When a table got a new view, `privileges.sql` matched the columns by name.

**Fix.** They are matched by the source's column number, so a grant also follows its column's rename.

**Cost.** None.

**Test.** `ReadersGrantsTest.whenAColumnTakesTheNameOfADroppedOne`
