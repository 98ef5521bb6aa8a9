# A `REVOKE` from one role stops other roles' views from before a schema change

Open. Stop.

**Found by.** A tester of the fix for [a reader who went on reading](a-revoked-reader-went-on-reading-a-former-view.md).

**How it showed.** Two roles each had a view on a table of the replica, and the source dropped a column. After a `REVOKE` from one, the other's view failed with 42501 too, though that role could still read the table.

**Cause.** Both views rest on one former view, which keeps its grants. Its `still_permitted()` cannot tell through which of them it is read, so it refuses if any has lost its right.

**What was tried.** Nothing was built. To be exact, each `REVOKE` would have to be repeated on the former views, which takes an event trigger, and so a superuser.

**How to avoid it.** Drop the view that the error's detail names, or create your own again.

**Test.** `revoke_stops_another_roles_view` in [it/known-issues](../../it/known-issues), expected to fail.
