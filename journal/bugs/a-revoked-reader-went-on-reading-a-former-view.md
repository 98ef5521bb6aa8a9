# A reader went on reading after a REVOKE, through what it had built before a schema change

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A reader made a function with a `RETURN` body on a table's view, and the source dropped a column. After `REVOKE`, the function
still gave the table's current rows. So did a reader's view after the grant on one of two columns was revoked.

**Cause.** What was built on a replaced view keeps that view, with its grants. `still_permitted()` compared them with the successor's only for
the owners of views, and not for single columns.

**Fix.** For a function, a policy or a view with `security_invoker` it compares the current user's. It compares each column.

**Cost.** A view that was built before such a change fails with 42501 once its owner has lost any of the columns, until it is made again.
The installed SQL changed.

**Test.** `ReadersGrantsTest.aRevocationReachesWhatWasBuiltBeforeASchemaChange`
