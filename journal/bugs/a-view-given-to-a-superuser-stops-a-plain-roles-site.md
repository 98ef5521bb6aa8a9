# With `plain-role`, a table's view that was given to another role stops the site

Open. Stop.

**Found by.** An independent check of the limits that the project's notes admit.

**How it showed.** After `ALTER VIEW rates OWNER TO postgres` on the replica, the next change of that table held up all tables.

**Cause.** Tidemark's role cannot replace that view.

**What is fixed.** As the owner of the schema it may drop the view. So it makes a superuser's again, with its privileges, within 5 s (`given-views.sql`). That costs such a role a look at its views' owners every 5 s on each apply node.
`RowLocksTest.aPlainRoleMakesAViewAgainThatWasGivenToASuperuser` shows it. At first that was done only when a session began, but a schema change that fails is tried again in the same one.

**What is left.** Dropping a view that something is built on would take that along. One that an ordinary role has got may have that role's definition. There the site waits, also [for a `GRANT` or `REVOKE`](a-revoke-missed-a-view-that-was-given-away.md).

**How to avoid it.** Give the view back to Tidemark's role.

**Test.** `view_given_to_a_superuser_stops_a_plain_roles_site` in [it/known-issues](../../it/known-issues), expected to fail.
