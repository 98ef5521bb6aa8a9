# A password on the command line showed for a moment at every start

Fixed. Security.

**Found by.** Known at format 6.

**How it showed.** Any user of the machine can read such a password for some milliseconds. A node's certificate cannot be revoked, and a sustained
flood of connections keeps members out.

**Cause.** The kernel shows the arguments before the launcher can move them. There is no revocation list.

**Fix.** The launcher refuses an argument with a password, and says to change it. It had moved it to the environment, so a script could show it for a moment at every start, and nobody learned of that.
An earlier verdict was that a refusal hides nothing, since the kernel publishes the arguments at `execve`. That holds for the one attempt, but no script can now keep a password there.

**Cost.** Scripts that pass a password have to use `~/.pgpass`, `PGPASSWORD` or the configuration file.

**Limits.** A program that is started without the launcher only warns. A flood has to be stopped by a firewall. Revoking one key was not tried: after a theft, make all certificates again.

**Test.** `DatabaseAccessTest.theDocumentedRolesAreEnoughAndNoPasswordShows`
