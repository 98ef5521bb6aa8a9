package tidemark.lab.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tidemark.core.ProblemException;

/** A process that can be stopped, killed, paused and started again, with its output in a file. */
public final class ChildProcess {
  /**
   * The signal that asks a program for a clean stop, and the one with which the clean-up process of
   * {@link Scratch} ends it.
   */
  record Signals(String gentle, String last) {
    static final Signals USUAL = new Signals("TERM", "KILL");
  }

  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(2);
  private static final int LOG_TAIL_LINES = 20;

  private final Scratch scratch;
  private final String name;
  private final List<String> command;
  private final Signals signals;
  private volatile Process process;
  private double earlierCpuSeconds;
  private ResourceUsage seen = ResourceUsage.NONE;

  ChildProcess(Scratch scratch, String name, List<String> command, Signals signals) {
    this.scratch = scratch;
    this.name = name;
    this.command = List.copyOf(command);
    this.signals = signals;
    process = scratch.spawn(command, logFile(), signals.last());
  }

  /** Starts any command, in the scratch folder. */
  public static ChildProcess start(Scratch scratch, String name, List<String> command) {
    return new ChildProcess(scratch, name, command, Signals.USUAL);
  }

  /** Starts a class of this program's class path. */
  public static ChildProcess java(
      Scratch scratch, String name, String mainClass, List<String> arguments) {
    return start(scratch, name, Jvm.command(List.of(), mainClass, arguments));
  }

  public String name() {
    return name;
  }

  public long pid() {
    return process.pid();
  }

  /** True of a paused process too. */
  public boolean isAlive() {
    return process.isAlive();
  }

  /** Fails, quoting the end of the log, if the process has ended. */
  public void requireAlive() {
    Process current = process;
    if (!current.isAlive()) {
      throw failure("ended with exit code " + current.exitValue());
    }
  }

  /** Waits for the process to end by itself and returns its exit code. */
  public int awaitExit(Duration timeout) {
    if (!Wait.until(timeout, () -> !isAlive())) {
      throw failure("is still running after " + timeout.toSeconds() + " s");
    }
    return process.exitValue();
  }

  /** Waits for a command that has to succeed. */
  void awaitSuccess(Duration timeout) {
    if (awaitExit(timeout) != 0) {
      throw failure("failed");
    }
  }

  /** Asks for a clean stop and returns the exit code. */
  public int stop() {
    resume();
    signal(signals.gentle());
    return awaitExit(STOP_TIMEOUT);
  }

  /** Ends the process and all its children with {@code kill -9}, and waits until they are gone. */
  public synchronized void kill() {
    if (!isAlive()) {
      return;
    }
    // Frozen first, so that none of them forks, or reacts to the death of another.
    pause();
    usage();
    List<ProcessHandle> family = family();
    family.forEach(ProcessHandle::destroyForcibly);
    Host.awaitExit(process);
    if (!Wait.until(STOP_TIMEOUT, () -> family.stream().allMatch(ChildProcess::holdsNothing))) {
      throw failure("has children that outlive kill -9");
    }
  }

  /** Java counts an orphan as alive until it is reaped, which in a container may be never. */
  static boolean holdsNothing(ProcessHandle member) {
    return !member.isAlive()
        || Host.run(List.of("cat", "/proc/" + member.pid() + "/stat")).contains(") Z ");
  }

  /** Freezes the process and all its children. Their connections stay open. */
  public void pause() {
    signal("STOP");
    Host.signal("STOP", family());
  }

  public void resume() {
    Host.signal("CONT", family());
  }

  /** For a server: sets its file size limit to zero, so that every write fails. */
  void failWrites() {
    for (ProcessHandle member : family()) {
      Host.run(Host.unprivileged(List.of("prlimit", "--pid=" + member.pid(), "--fsize=0:")));
    }
  }

  /** Sends a signal, such as {@code INT}, to the process alone. */
  public void signal(String signal) {
    if (isAlive()) {
      Host.signal(signal, List.of(process.toHandle()));
    }
  }

  /** Starts the same command again, after a {@link #kill} if it is still running. */
  public synchronized void restart() {
    kill();
    earlierCpuSeconds = seen.cpuSeconds();
    process = scratch.spawn(command, logFile(), signals.last());
  }

  /**
   * The cost so far, over all restarts. The peak memory of the process and its children is the
   * highest that any call has seen.
   */
  public synchronized ResourceUsage usage() {
    ResourceUsage now = ResourceUsage.of(family());
    seen =
        new ResourceUsage(
            Math.max(seen.cpuSeconds(), earlierCpuSeconds + now.cpuSeconds()),
            Math.max(seen.peakBytes(), now.peakBytes()));
    return seen;
  }

  private List<ProcessHandle> family() {
    Process current = process;
    return current.isAlive()
        ? Stream.concat(Stream.of(current.toHandle()), current.descendants()).toList()
        : List.of();
  }

  public Path logFile() {
    return scratch.folder().resolve(name + ".log");
  }

  /** Everything that the process has written to either stream, over all restarts. */
  public String log() {
    try {
      return new String(Files.readAllBytes(logFile()), UTF_8);
    } catch (IOException e) {
      return "(the log is gone: " + e + ")";
    }
  }

  /** The last lines of the log, for error messages: the file itself goes with the scratch. */
  public String logTail() {
    List<String> lines = log().lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
  }

  ProblemException failure(String what) {
    return new ProblemException(name + " " + what, "The end of its log:\n" + logTail(), "");
  }
}
