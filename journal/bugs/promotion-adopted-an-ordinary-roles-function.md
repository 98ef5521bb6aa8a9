# A promotion adopted an ordinary role's function of the replica

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role that had `fee(text)` on the source made `fee(int)` on the replica, which on the source is a superuser's. The
promotion did not refuse. It replaces such a function's body and later its owner, so the role keeps the grants that it has made on it, and
can put its own body back in between. The database's owner could do the same with any name, by giving its object to `pg_database_owner`.

**Cause.** Functions were claimed by name alone, for the owners of all overloads. `pg_database_owner` was accepted for every kind of object,
though only schema `public` needs that.

**Fix.** A function whose argument types the source has too must belong to that one's owner, or to a role with Tidemark's rights.
`pg_database_owner` is accepted for schemas only.

**Cost.** Such a promotion is refused until the function is renamed or dropped. The definitions' names have a field `arguments`.

**Test.** `NamesakesTest.neitherAnOverloadNorOwningTheDatabaseGivesAClaimToAFunction`
