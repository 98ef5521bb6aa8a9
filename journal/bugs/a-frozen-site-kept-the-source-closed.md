# The source stayed closed while a promotion hung on a site that was cut off

Fixed. Harm to the source.

**Found by.** An independent test of the operator's tools.

**How it showed.** The site's machine was cut off while a planned promotion or switchover copied unlogged rows or large objects. After 240 s the command still hung. The site had not been fenced, and the source refused every connection.

**Cause.** That copy has no timeout, since it may be long. Keepalives do not run while data is unacknowledged, and a frozen server's kernel answers them.

**Fix.** A second connection pings the site meanwhile (`ServerWatch`). After 30 s without an answer the copy's connection is closed, and the command fails as before the fence, which opens the source.

**Test.** `ContentsTest.theSourceIsGivenBackIfTheSiteFreezesWhileTheyAreCopied`
