# A bookie that was stopped while it started kept its port

Fixed. Stop.

**Found by.** The test suite.

**How it showed.** The next bookie in the same process failed for ever with "Address already in use". It was seen once, in a test that stops a bookie
as soon as it has registered.

**Cause.** BookKeeper binds the port in its server's constructor, and waits for that. An interrupt ends the wait and not the binding, and leaves no
server to shut down. This is inferred from the log and the code.

**Fix.** The constructor runs on a thread that nothing interrupts.

**Cost.** None.

**Test.** `EmbeddedBookieTest.aBookieThatIsInterruptedWhileItBindsGivesItsPortUp`.
