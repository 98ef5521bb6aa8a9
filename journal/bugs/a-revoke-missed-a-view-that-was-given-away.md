# With `plain-role`, a REVOKE did not reach a view that was given to another role

Fixed. Security.

**Found by.** The test that was written for [the stop that such a view causes](a-view-given-to-a-superuser-stops-a-plain-roles-site.md).

**How it showed.** After `ALTER VIEW items OWNER TO postgres` on the replica, the source revoked `SELECT`. The commit was published, and the role went on reading.

**Cause.** Tidemark's role could not revoke anything there, and following went on without it.

**Fix.** The transaction that publishes makes such a view again first. Where it cannot, it fails with the statement that gives the view back, and the site stays before that commit (`require_grantable()`).

**Cost.** That wait, for a `GRANT` too: one that fails would take the table's new policies along.

**Test.** `RowLocksTest.aPlainRoleMakesAViewAgainThatWasGivenToASuperuser`.
