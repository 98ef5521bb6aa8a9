# After a lost source, a promotion missed the last bounds of an enum or a domain

Fixed. Wrong answer.

**Found by.** A developer, while fixing [old bounds](promotion-kept-a-partitions-old-bound.md).

**How it showed.** A table is partitioned by an enum or a domain. A partition that was attached again just before the source was lost kept its old bound, and a new one cost the promoted database the parent.

**Cause.** The event trigger printed no bound of a user's type, since that may take a lock, and a label can be renamed.

**Fix.** It prints the bounds of enums and of domains over common built-in types, which take no lock. The catalog forgets them all when a type is changed in more than new labels, or a description has missed such a change.
A promotion takes such a bound only for an attachment that the reading lacks. [Other types](promotion-leaves-out-a-parent-whose-key-was-not-read.md) are left.

**Cost.** A look-up in `pg_type` for each value of such a bound, in the user's DDL. Such a partition is scanned.

**Test.** `LastRevokeTest.boundsOfEnumsAndDomainsComeWithTheSchemaChange` and `aBoundIsNotTakenFromBeforeItsLabelWasRenamed`; `CatalogUpdaterTest.aBoundOfAUsersTypeIsForgottenIfALabelMayHaveBeenRenamed`

**Since then.** This fix and its unit tests are gone: [the definitions now travel with their commit](../definitions-with-the-commit.md), and `ReportedDefinitionsTest` covers that.
