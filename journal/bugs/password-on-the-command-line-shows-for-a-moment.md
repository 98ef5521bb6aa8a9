# A password on the command line shows for a moment, and a stolen key cannot be revoked

Open. Security.

**Found by.** Known before this round.

**How it showed.** Any user of the machine can read such a password for some milliseconds. A node's certificate cannot be revoked, and a sustained
flood of connections keeps members out.

**Cause.** The kernel shows the arguments before the launcher can move them. There is no revocation list.

**Why no fix is possible.** For the password: the kernel publishes the arguments at `execve`, before the program's first instruction. Refusing the
command would come after that too, so it would hide nothing, and would break every script that passes a URI. A flood has to be stopped before it
reaches the process. Revoking one key alone would be a new feature, and was not tried.

**How to avoid it.** Use `~/.pgpass` or the configuration file, or mount `/proc` with `hidepid=2`. Use a firewall. After a theft, make all
certificates again.

**Test.** `password_on_the_command_line_shows_for_a_moment` in [it/known-issues](../../it/known-issues), expected to fail.
