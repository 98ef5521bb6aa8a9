# A password on the command line shows for a moment, and a stolen key cannot be revoked

Open. Security.

**How it showed.** Any user of the machine can read such a password for some milliseconds. A node's certificate cannot be revoked, and a
sustained flood of connections keeps members out.

**Cause.** The kernel shows the arguments before the launcher can move them. There is no revocation list.

**What was tried.** No program can hide its arguments before it runs, so only refusing such a password would help. Nothing was tried for the
other two.

**How to avoid it.** Use `~/.pgpass`, and a firewall. After a theft, make all certificates again.

**Test.** `password_on_the_command_line_shows_for_a_moment` in [it/known-issues](../../it/known-issues), expected to fail.
