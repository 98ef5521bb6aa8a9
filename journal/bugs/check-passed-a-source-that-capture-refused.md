# `check` passed a source that capture had refused

Fixed. Status.

**Found by.** A trial as a new user, in which an ordinary role owned the database.

**How it showed.** `synchronous_standby_names` matched Tidemark, so capture had stopped. `check` said "All is in order".

**Cause.** Once the replica was set up, `check` made only the checks of a restart, which leave the source's settings to capture.

**Fix.** It always checks the source's server: its release, its settings, and that it is no standby. If all passes, it asks the running gate whether capture has refused the source as restored or forked.

**Cost.** One more connection to the source. While Tidemark is stopped, `check` still cannot tell that a source has been restored.

**Test.** `UnfitSourceTest.captureNeverAcknowledgesACommitInPlaceOfASynchronousStandby` and `LostHistoryTest`
