# `verify` ran a user's view that was swapped in while it compared

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While `verify` was at work, a table's name on the replica was given to another role's view, as a schema's owner can do. `verify`
read that view, and ran its function with Tidemark's rights.

**Cause.** The view's owner was checked in the snapshot, and the view was then read by its name, which PostgreSQL looks up as of now.

**Fix.** `verify` takes the query of the view that it has checked, and runs that.

**Cost.** It no longer notices that the view's owner has lost its right to read the storage.

**Test.** `ReplicaUsersViewsTest.norDoesVerifyRunOneThatAppearsWhileItCompares`
