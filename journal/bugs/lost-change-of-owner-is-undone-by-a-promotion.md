# A change of owner in the source's last moments is undone by a promotion

Open. Security.

**How it showed.** A table is taken from its owner, and the source is lost before the definitions are read again. After `promote
--source-lost` the former owner has the table, with its later rows. The report says that the definitions are out of date, and [the grants
are withheld](promotion-made-a-grant-that-had-been-revoked.md).

**Cause.** Owners are set as they were last read.

**What was tried.** No code. Leaving the tables Tidemark's until the operator agrees would run their owners' index functions with Tidemark's
rights, and revoking an owner's privileges does not help, since it can grant them again. A fix needs the owner to travel with the rows.

**How to avoid it.** If the report says that the definitions are out of date, repeat the missing DDL before you let clients in.

**Test.** `lost_change_of_owner_is_undone` in `it/known-issues`.
