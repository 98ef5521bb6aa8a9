# Short reads starved a head's schema change, until their sessions were ended

Fixed. Stall.

**Found by.** A tester of clients.

**How it showed.** Four clients looked up one row after another on a head, and the source added a column. The site stood for 7 s, and then all four sessions were ended.

**Cause.** The head retired the foreign tables first, and then replaced the view. A reader locks the view first. Each try ended in a deadlock, which the lock timeout broke.

**Fix.** The head first locks the views that change (`ReaderViews.lock`), as a single server does.

**Cost.** One more statement for each view.

**Test.** `HeadLockOrderTest`.
