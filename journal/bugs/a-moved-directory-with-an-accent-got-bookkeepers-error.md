# A data directory that was moved from a path beyond ASCII got BookKeeper's own error

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The node failed with an invalid cookie, and did not say that the directory had been moved.

**Cause.** The cookie escapes such bytes and quotes, and a path with an escape was not compared.

**Fix.** `BookieCookies` undoes the escapes.

**Cost.** None.

**Test.** `BookieCookiesTest`
