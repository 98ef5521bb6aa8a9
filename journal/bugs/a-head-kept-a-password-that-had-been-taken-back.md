# A head kept a wrong password after the password file was put right

Fixed. Stop.

**Found by.** A tester of the fix for [a changed password](a-head-kept-a-shards-old-password.md).

**How it showed.** The head moved to another copy while the password file was wrong or empty. After the file was put back, readers still got 08001.

**Cause.** The gate compared the file with the last password that had worked, and so saw no change.

**Fix.** It forgets that password as soon as the file differs, so whichever works next is passed on. The file is read once a second, and a shorter slip can still be missed. The status then says that readers fail, and a restart of the gate mends it.

**Cost.** None.

**Test.** `ChangedPasswordTest`
