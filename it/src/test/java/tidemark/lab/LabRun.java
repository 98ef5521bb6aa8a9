package tidemark.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Jvm;
import tidemark.lab.rig.Scratch;
import tidemark.node.Json;

/** A {@code tidemark} command in a process of its own, with a temporary folder to itself. */
public record LabRun(Scratch scratch, Path temporary, ChildProcess process)
    implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofMinutes(5);

  public static LabRun of(String commandLine) throws IOException {
    Scratch scratch = Scratch.create("test");
    Path temporary = Files.createDirectory(scratch.folder().resolve("tmp"));
    Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString("rwxr-xr-x"));
    List<String> command = new ArrayList<>(List.of("env", "TIDEMARK_TMPDIR=" + temporary));
    command.addAll(Jvm.command(List.of(), Lab.class.getName(), List.of(commandLine.split(" "))));
    return new LabRun(scratch, temporary, ChildProcess.start(scratch, "lab", command));
  }

  /** Waits for a good end that leaves no file behind, and reads the last line. */
  public JsonNode json() {
    assertThat(process.awaitExit(TIMEOUT)).as(process::log).isZero();
    assertThat(temporary).isEmptyDirectory();
    List<String> lines = process.log().lines().toList();
    return Json.read(lines.get(lines.size() - 1), JsonNode.class);
  }

  @Override
  public void close() {
    try (scratch) {
      process.stop();
    }
  }
}
