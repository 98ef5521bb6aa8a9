# A migration undid a `REVOKE` on a replica with default privileges

Fixed. Security.

**Found by.** A tester of clients.

**How it showed.** The replica had `ALTER DEFAULT PRIVILEGES ... GRANT SELECT ON TABLES TO analyst`, and `REVOKE ALL ON cards FROM analyst`. The source widened or dropped a column of `cards`, and the analyst could read it.
Also, after `ALTER SCHEMA ... RENAME` readers got 42501 for the schema.

**Cause.** A view that cannot be changed in place is made anew. That applied the default privileges, and the old view's were only added. A renamed schema is a new one on the replica, which got nothing from the old.

**Fix.** A view that succeeds another first loses what its creation granted: after a change of a column or type, in `resync --all` and a rebuild, and when a table that could not be created returns.
A renamed schema gets [the replica's own](a-renamed-schema-is-open-to-everyone.md) `USAGE` on the old one (`pass_on_usage()`), unless a user of the replica has made it, or has put anything in it, or it already has grants.
At first, if one schema took the name that another gave up in the same transaction, its `USAGE` passed on to both. Now all old grants are read before any is given.

**Cost.** None. `resync --all` knows a view only by its name, so a table or schema that was renamed during the gap counts as a new one, and gets the default privileges. So does a table that still cannot be created then.
A name keeps its `USAGE` for whatever schema takes it next, as when two are swapped.

**Test.** `DefaultPrivilegesTest.aViewThatIsMadeAnewGetsNoMoreAndNoLessThanItHad` and `usageDoesNotPassAlongAChainOfRenames`.
