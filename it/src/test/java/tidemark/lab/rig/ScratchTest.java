package tidemark.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Starts a server and a paused child, says where they live, and never closes them. */
  public static final class Careless {
    private Careless() {}

    public static void main(String[] arguments) {
      Scratch scratch = Scratch.create("careless");
      ChildProcess.start(scratch, "sleeper", List.of("sleep", "600")).pause();
      Path server = Postgres.start().dataFolder().getParent();
      System.out.println("folders\t" + scratch.folder() + "\t" + server + "\tend");
      while (true) {
        LockSupport.park();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void nothingOutlivesItsProgram(String signal) {
    try (Scratch scratch = Scratch.create("test")) {
      ChildProcess program =
          ChildProcess.java(scratch, "careless", Careless.class.getName(), List.of());
      await().atMost(TIMEOUT).until(() -> program.log().contains("\tend"));
      String[] folders = program.log().split("\t");
      List<ProcessHandle> started =
          ProcessHandle.of(program.pid()).orElseThrow().descendants().toList();
      assertThat(started).hasSizeGreaterThan(4);
      assertThat(Path.of(folders[1])).exists();

      program.signal(signal);

      await().atMost(TIMEOUT).until(() -> started.stream().allMatch(ChildProcess::holdsNothing));
      assertThat(Files.exists(Path.of(folders[1])) || Files.exists(Path.of(folders[2]))).isFalse();
    }
  }

  @Test
  void portsAreNeverHandedOutTwice() {
    try (Scratch one = Scratch.create("test");
        Scratch other = Scratch.create("test")) {
      assertThat(IntStream.range(0, 80).map(i -> (i % 2 == 0 ? one : other).reservePorts()))
          .doesNotHaveDuplicates();
    }
  }
}
