# Rows that raise a notice hung the initial sync

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** A generated `tsvector` of a very long word, or an empty `tsquery`, blocked the initial sync for good, and made apply ever slower.

**Cause.** Nothing reads notices during `COPY FROM STDIN`, so both ends blocked in a write. In apply, the driver kept every notice.

**Fix.** Every session sets `client_min_messages = error`, in place of eight callers that did so themselves. The one caller that reads warnings turns them on.

**Cost.** None.

**Test.** `SessionsTest.rowsThatRaiseNoticesLeaveNothingToReadOrToKeep`
