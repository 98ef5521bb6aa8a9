# An extension's type compared and sorted as text

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** On a replica that lacked an extension, its types became text. The values read the same, but conditions and sorts gave
other rows than on the source, also after a promotion. `check` only warned.

**Cause.** The substitute was a domain over `text`, which has all of text's operators.

**Fix.** There is no substitute for an extension's type any more. Its tables are closed, `check` reports an error that names the extension,
and they open by themselves once it is installed. The status no longer asks a site which types it has replaced.

**Cost.** Such tables cannot be read until the extension is on the replica. [Types that no replica can
have](types-kept-as-text-compare-as-text.md) are still kept as text.

**Test.** `OwnTypesTest.aTypeOfAnExtensionThatTheReplicaLacksClosesItsTableUntilItIsThere`
