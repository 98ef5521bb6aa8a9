# After `REASSIGN OWNED`, a view's readers got its former owner's rows

Fixed. Security.

**Found by.** An independent record of a cluster under faults.

**How it showed.** A view over a table with row security changed hands. An analyst read later commits that the source never showed it, for up to 4.4 s.

**Cause.** [The guard for former owners](a-former-owner-reads-later-commits.md) knew only of tables and schemas, and refused only the role itself. But a view and a `SECURITY DEFINER` routine lend their owner's rights to others.

**Fix.** The ranges of owners now cover views and such routines (`owners.sql`). Each look reads a digest of their owners, since no version of a table shows them (`SourceRoles.DEFINERS`).
Until the definitions agree, the guard gives 40001 to a transaction that has locked one of the former owner's views, and inside one of its routines. That holds for a superuser's routines too, though a superuser itself loses nothing.

**What was rejected.** Giving the view to its heir at once: a site that lags would show the heir's rows too early. Refusing all readers: a paused site would close because one view has another owner.

**Cost.** Each look scans the users' rules and routines; that was not measured. All superusers have one stand-in, so the routines of all are refused when one has lost its objects. On a site that lags, the views of a role that has given its oldest object away are refused too.

**Test.** `ChangedRolesTest.whatHasChangedHandsShowsOthersNoLaterCommitWithItsFormerOwnersRights`, also on a head.
