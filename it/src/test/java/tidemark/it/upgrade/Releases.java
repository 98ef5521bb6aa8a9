package tidemark.it.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.lab.rig.Jvm;
import tidemark.lab.rig.Scratch;
import tidemark.node.command.cli.Tidemark;

/**
 * A {@code tidemark} script that starts an earlier release or this build, as an operator's link.
 */
final class Releases implements AutoCloseable {
  enum Release {
    /** Format 5. */
    FIRST("c980b8b9"),
    /** Format 6. */
    SECOND("c97154d8"),
    /** Format 7. */
    THIRD("04c07c65");

    private final String commit;

    Release(String commit) {
      this.commit = commit;
    }

    private Path folder() {
      return Path.of("target", "release-" + commit).toAbsolutePath();
    }
  }

  private final Scratch scratch = Scratch.create("releases");

  Releases() throws IOException, InterruptedException {
    this(Release.FIRST);
  }

  Releases(Release release) throws IOException, InterruptedException {
    use(release);
  }

  Path script() {
    return scratch.folder().resolve("tidemark");
  }

  void useFirst() throws IOException, InterruptedException {
    use(Release.FIRST);
  }

  /** For the processes that start from now on. */
  void use(Release release) throws IOException, InterruptedException {
    Path options = release.folder().resolve("node/src/main/resources/tidemark/node/jvm.options");
    List<String> command = new ArrayList<>(List.of(Jvm.program(), "@" + options, "-Xmx512m"));
    command.addAll(Jvm.CHEAP);
    command.addAll(List.of("-cp", build(release), "tidemark.node.command.cli.Tidemark"));
    write(command);
  }

  void useThis() throws IOException {
    write(Jvm.command(List.of(), Tidemark.class.getName(), List.of()));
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
  private static synchronized String build(Release release)
      throws IOException, InterruptedException {
    Path folder = release.folder();
    Path classPath = folder.resolve("class-path");
    if (!Files.exists(classPath)) {
      Files.createDirectories(folder);
      // The clone may belong to another user, as it does in a container.
      String archive =
          "git -c safe.directory='*' -C ../../.. archive --output=\"$PWD/sources.tar\" "
              + release.commit;
      boolean found = succeeds(folder, archive);
      assumeTrue(found || System.getenv("CI") != null, "the repository's history is not here");
      assertThat(found).as(() -> log(folder)).isTrue();
      assertThat(
              succeeds(
                  folder,
                  "tar xf sources.tar && MAVEN_OPTS=-XX:TieredStopAtLevel=1 mvn -B -q -Dquick -Dmaven.test.skip"
                      + " -pl node -am package dependency:build-classpath -Dmdep.outputFile=target/libraries"))
          .as(() -> log(folder))
          .isTrue();
      Files.writeString(
          classPath,
          folder.resolve("node/target/classes")
              + File.pathSeparator
              + Files.readString(folder.resolve("node/target/libraries")).strip());
    }
    return Files.readString(classPath);
  }

  private static boolean succeeds(Path folder, String script)
      throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", script)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start()
            .waitFor()
        == 0;
  }

  private static String log(Path folder) {
    return "could not build an earlier release; see " + folder.resolve("log");
  }

  @Override
  public void close() {
    scratch.close();
  }
}
