package tidemark.lab.rig;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tidemark.lab.generator.GeneratorServer;
import tidemark.lab.generator.GeneratorSource;
import tidemark.lab.workload.Workload;

/** {@code tidemark generator} in a process of its own. Restarted, it goes on with the same log. */
public final class GeneratorProcess implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Scratch scratch;
  private final ChildProcess process;
  private final GeneratorSource source;

  private GeneratorProcess(Scratch scratch, Workload workload) {
    this.scratch = scratch;
    Path folder = scratch.folder().resolve("data");
    GeneratorServer.prepare(folder, workload);
    String address = "127.0.0.1:" + scratch.reservePorts();
    List<String> arguments = List.of("generator", "--data-dir=" + folder, "--listen=" + address);
    List<String> command = Jvm.command(List.of("-Xmx2g"), "tidemark.lab.Lab", arguments);
    process = ChildProcess.start(scratch, "generator", command);
    Wait.until(TIMEOUT, () -> !process.isAlive() || process.log().contains("generator://"));
    process.requireAlive();
    source = GeneratorSource.connect("generator://" + address);
  }

  /** Returns once it is listening. The load is not started. */
  public static GeneratorProcess start(Workload workload) {
    Scratch scratch = Scratch.create("generator");
    try {
      return new GeneratorProcess(scratch, workload);
    } catch (RuntimeException e) {
      scratch.close();
      throw e;
    }
  }

  public GeneratorSource source() {
    return source;
  }

  public ChildProcess process() {
    return process;
  }

  @Override
  public void close() {
    try (scratch) {
      source.close();
    }
  }
}
