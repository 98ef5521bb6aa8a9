package tidemark.lab.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What the rig needs from the operating system and Java does not offer. */
final class Host {
  private static final String UNPRIVILEGED_USER = "nobody";
  private static final long USER_ID = Long.parseLong(run(List.of("id", "-u")).strip());

  private static final boolean ENV_RESETS_SIGNALS =
      run(List.of("env", "--default-signal=INT", "echo", "yes")).strip().equals("yes");

  private Host() {}

  static long userId() {
    return USER_ID;
  }

  /** Runs in a session of its own, where Ctrl-C at the terminal does not reach. */
  static List<String> detached(List<String> command) {
    return onPath("setsid") ? prefixed(command, "setsid") : command;
  }

  /**
   * A shell starts a background job with SIGINT ignored, and all its descendants inherit that.
   * Neither {@code sh} nor a JVM can take it back, but GNU {@code env} can.
   */
  static List<String> interruptible(List<String> command) {
    return ENV_RESETS_SIGNALS ? prefixed(command, "env", "--default-signal=INT") : command;
  }

  /** PostgreSQL refuses to run as root. Both wrappers exec, so the pid stays the server's. */
  static List<String> unprivileged(List<String> command) {
    if (userId() != 0) {
      return command;
    }
    if (onPath("setpriv")) {
      return prefixed(
          command, "setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups");
    }
    return prefixed(command, "chroot", "--userspec=" + UNPRIVILEGED_USER, "/");
  }

  /** Gives a file to the user that {@link #unprivileged} commands run as. */
  static void handOver(Path path) throws IOException {
    if (userId() == 0) {
      var users = path.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(path, users.lookupPrincipalByName(UNPRIVILEGED_USER));
    }
  }

  /** Sends a signal. A process that has just ended by itself is no error. */
  static void signal(String signal, List<ProcessHandle> processes) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s $0 \"$@\"", signal));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    run(command);
  }

  /** Runs a short command to its end and returns what it printed. */
  static String run(List<String> command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      awaitExit(process);
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits through interrupts, since clean-up must finish on an interrupted thread too. */
  static int awaitExit(Process process) {
    // Not onExit().join(): that needs the common pool, whose only thread may be waiting for us.
    boolean interrupted = false;
    while (process.isAlive()) {
      try {
        process.waitFor();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return process.exitValue();
  }

  static boolean onPath(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  private static List<String> prefixed(List<String> command, String... prefix) {
    return Stream.concat(Stream.of(prefix), command.stream()).toList();
  }
}
