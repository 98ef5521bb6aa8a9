# A second site that was away during a restore is overwritten if the record of the restore is lost

Open. Lost data.

**Found by.** A developer, while fixing [second-site-was-overwritten-from-a-restored-one](second-site-was-overwritten-from-a-restored-one.md).

**How it showed.** The source and the first replica came back from a backup while the second site, which alone had the last commit, was away. Before it returned, the data directory was lost and the
first replica restored again. The second site was then rebuilt from the first, and that commit was gone.
One restore was enough if the node came back with an empty directory and a clock that was an hour behind.

**Cause.** A returning copy is judged by the first record (`Admissions`) after the last capture attempt that fed it. That record was only in ZooKeeper and on the first copy. The next one has the source's notes
as the new history has raised them, and those cover the lost commit.
Once ZooKeeper has gone back, attempts are ordered by the node's clock alone. If that was set back, the record counts as earlier than the copy's attempt, and is passed over.

By the code, the check has more gaps. They have not been shown:
- A source that is restored with its memory has no new run, so no record is made.
- A copy that has taken no frame since it was built names no attempt, and is not judged.
- Apply learns of a record up to half a second late.

**What was tried.** The fix above, whose duplicate on the first copy outlasts the loss of either place, but not of both. Nothing further was built, and a fix is possible. The source could keep the records too, since they
describe its own history; or each of its runs could get a random name that the cursors carry, which needs no clock. To refuse every copy that no record vouches for would stop the rebuild after any lost data directory.

**How to avoid it.** After a restore of the source, take a site that is away out of the configuration before you start Tidemark. Save what only it has before you put it back.

**Test.** `second_site_is_overwritten_if_the_restore_is_forgotten` in [it/known-issues](../../it/known-issues), expected to fail. The clock was set back once by hand, with libfaketime, and has no case.
