package tidemark.it.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.lab.rig.Jvm;
import tidemark.lab.rig.Scratch;
import tidemark.node.command.cli.Tidemark;

/** A {@code tidemark} script that starts the first release or this build, as an operator's link. */
final class Releases implements AutoCloseable {
  private static final String FIRST = "c980b8b9";
  private static final Path BUILD = Path.of("target", "release-" + FIRST).toAbsolutePath();
  private static final List<String> QUICK_START = List.of("-XX:TieredStopAtLevel=1");

  private final String firstClassPath = buildFirst();
  private final Scratch scratch = Scratch.create("releases");

  Releases() throws IOException, InterruptedException {
    useFirst();
  }

  Path script() {
    return scratch.folder().resolve("tidemark");
  }

  /** For the processes that start from now on. */
  void useFirst() throws IOException {
    Path options = BUILD.resolve("node/src/main/resources/tidemark/node/jvm.options");
    write(
        List.of(
            Jvm.program(),
            "@" + options,
            "-Xmx512m",
            QUICK_START.get(0),
            "-cp",
            firstClassPath,
            "tidemark.node.command.cli.Tidemark"));
  }

  void useThis() throws IOException {
    write(Jvm.command(QUICK_START, Tidemark.class.getName(), List.of()));
  }

  private void write(List<String> command) throws IOException {
    Path next = scratch.folder().resolve("next");
    Files.writeString(
        next,
        command.stream()
            .map(word -> "'" + word.replace("'", "'\\''") + "'")
            .collect(Collectors.joining(" ", "#!/bin/sh\nexec ", " \"$@\"\n")));
    Files.setPosixFilePermissions(next, PosixFilePermissions.fromString("rwx------"));
    Files.move(next, script(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Builds it from the repository's history, with its own libraries, once. */
  private static synchronized String buildFirst() throws IOException, InterruptedException {
    Path classPath = BUILD.resolve("class-path");
    if (!Files.exists(classPath)) {
      Files.createDirectories(BUILD);
      // The clone may belong to another user, as it does in a container.
      String archive =
          "git -c safe.directory='*' -C ../../.. archive --output=\"$PWD/sources.tar\" " + FIRST;
      boolean found = succeeds(archive);
      assumeTrue(found || System.getenv("CI") != null, "the repository's history is not here");
      assertThat(found).as(Releases::log).isTrue();
      assertThat(
              succeeds(
                  "tar xf sources.tar && MAVEN_OPTS=-XX:TieredStopAtLevel=1 mvn -B -q -Dquick -Dmaven.test.skip"
                      + " -pl node -am package dependency:build-classpath -Dmdep.outputFile=target/libraries"))
          .as(Releases::log)
          .isTrue();
      Files.writeString(
          classPath,
          BUILD.resolve("node/target/classes")
              + File.pathSeparator
              + Files.readString(BUILD.resolve("node/target/libraries")).strip());
    }
    return Files.readString(classPath);
  }

  private static boolean succeeds(String script) throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", script)
            .directory(BUILD.toFile())
            .redirectErrorStream(true)
            .redirectOutput(BUILD.resolve("log").toFile())
            .start()
            .waitFor()
        == 0;
  }

  private static String log() {
    return "could not build the first release; see " + BUILD.resolve("log");
  }

  @Override
  public void close() {
    scratch.close();
  }
}
