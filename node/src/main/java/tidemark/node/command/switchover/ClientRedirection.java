package tidemark.node.command.switchover;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.command.promote.ProgressListener;

/** Runs the operator's command that sends clients to the new primary, as by reloading a pooler. */
final class ClientRedirection {
  private static final long TIMEOUT_SECONDS = 60;

  private ClientRedirection() {}

  /**
   * A failure is only reported: the switchover cannot go back, and the primary needs its replica.
   */
  static void run(String command, DatabaseUri primary, ProgressListener listener)
      throws IOException, InterruptedException {
    // Standard output is for the report.
    ProcessBuilder builder =
        new ProcessBuilder("/bin/sh", "-c", "exec >&2 </dev/null\n" + command).inheritIO();
    builder
        .environment()
        .put("TIDEMARK_PRIMARY_HOST", primary.eachHost().get(0).keywords().get("host"));
    builder
        .environment()
        .put("TIDEMARK_PRIMARY_PORT", primary.eachHost().get(0).keywords().get("port"));
    builder.environment().put("TIDEMARK_PRIMARY_DATABASE", primary.database());
    Process process = builder.start();
    if (!process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      listener.say("WARNING: the command of --on-open is still running. The switchover goes on.");
    } else if (process.exitValue() != 0) {
      listener.say(
          "WARNING: the command of --on-open has ended with %d. Send the clients to %s yourself."
              .formatted(process.exitValue(), primary));
    }
  }
}
