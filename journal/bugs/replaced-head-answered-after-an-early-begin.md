# A replaced head answered a transaction that had begun early

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** A client sent `BEGIN` to a head, which was then cut off together with a copy, and replaced. The client's first query,
at any later time, was answered below the LSN that the new head had shown.

**Cause.** `guard()` judged the lease at the time of `BEGIN`, but the snapshot is taken by the first query.

**Fix.** The lease is judged at the moment of the call. An old snapshot cannot see the row's renewals, so the lease's number and end are
also kept in two sequences, which no snapshot hides. The guard no longer uses the time of day at all.

**Cost.** With two heads, a transaction that is already open is refused too while the lease has run out, and for good once the head has
begun another. The head has two new sequences.

**Test.** `LostCopyOrHeadTest.aTransactionIsAnsweredForAsLongAsTheLeaseIsRenewedAndNoLonger`
