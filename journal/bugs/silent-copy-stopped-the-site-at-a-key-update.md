# One silent copy stopped the site at the next key update

Fixed. Stop.

**Found by.** The review of the code and the promise check at format 6.

**How it showed.** A spare copy froze, and the next key update that kept a large value stopped every table until the copy was back.

**Cause.** `MovedRowFetcher` asked for a timeout of 5 s, and `Database.open` took every timeout away after the login.

**Fix.** `Database.open` keeps a timeout that its caller has asked for.

**Cost.** Such an update can still wait 5 s for the silent copy, and later ones 2 s at a time.

**Test.** `SessionsTest.aSessionKeepsTheTimeoutThatItWasOpenedWith`
