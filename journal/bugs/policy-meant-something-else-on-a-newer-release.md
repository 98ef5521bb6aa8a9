# After a promotion to a newer release, a policy let all rows pass

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A policy on a column `system_user` went from PostgreSQL 15 to 17, where that word is a function.

**Cause.** The source quotes only the words that its own release reserves.

**Fix.** The definitions carry the source's reserved words. Before they are used, every name that only the replica reserves is quoted
(`ReservedWords`), in all kinds of definitions. That keeps the texts of indexes comparable with the replica's, which `quote_all_identifiers`
would not. Function bodies in strings stay as they are, as with `pg_dump`.

**Cost.** The stored definitions gain `reserved_words`.

**Test.** `WhatIsLeftOutTest.aNameThatTheReplicaReservesStaysAName`
