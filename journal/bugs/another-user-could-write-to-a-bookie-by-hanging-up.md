# Another user could write to a bookie by hanging up at once

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** In a cluster without TLS, another user of the machine sent an entry and closed the connection. The bookie stored it.

**Cause.** The bookie only put off reading until it [knew the user](cluster-without-tls-trusts-local-users.md). When the other side hangs up, Netty
reads what is left all the same.

**Fix.** Bytes that come before a connection is admitted are dropped, and it is closed.

**Cost.** None.

**Test.** `StrangersTest.withoutTlsOtherUsersOfTheMachineAreNotServed`
