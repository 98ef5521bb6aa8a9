# A SECURITY DEFINER function that could not be handed over ran with Tidemark's rights

Fixed. Security.

**Found by.** Known at format 6.

**How it showed.** With a plain role on the replica, a superuser's `SECURITY DEFINER` function stayed that role's, and every caller got its
rights.

**Cause.** The step that restores `SECURITY DEFINER` ran though the one that sets the owner had failed.

**Fix.** It needs the owner and the revocations. Until then the function runs with its caller's rights, and the report says so.

**Cost.** None.

**Test.** `WhatIsLeftOutTest.aPlainRoleListsTheRevocationsAndDefinerRightsThatItCannotGive`
