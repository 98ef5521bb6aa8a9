# `verify` failed on an indexed `citext` column if an ordinary role owned the replica's database

Fixed. Status.

**Found by.** An independent test of the operator's tools.

**How it showed.** It exited with "cannot execute SELECT FOR UPDATE in a read-only transaction". No release had this.

**Cause.** `require-trusted.sql` takes schema `public` from the database's owner, and tried to lock its row even when that had been done. `verify` runs it in a read-only transaction.

**Fix.** A read-only transaction takes nothing over, and only checks. That alone left the index unread, since the owner may create a closer `=` in `public`. So `verify` casts the key to the operator's type, and gives that signature. At first it did so only where the column had exactly that type. An independent test then found that a domain or an expression still made it exit with 1.

**Cost.** None.

**Test.** `UnusualTablesTest.theFirstEnumArrivesInADatabaseThatAnOrdinaryRoleOwns`.
