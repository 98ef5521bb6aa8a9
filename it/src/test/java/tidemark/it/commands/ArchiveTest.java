package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ExtensionLibrary;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;

/** The archive that {@code mvn package} makes, unpacked and used as {@code deploy/} would. */
class ArchiveTest {
  private static final Path BUILT = Path.of("../node/target").toAbsolutePath();
  private static final AtomicInteger COMMANDS = new AtomicInteger();

  private static Scratch scratch;
  private static Path release;
  private static Path link;

  @BeforeAll
  static void unpack() throws IOException {
    List<Path> archives = files(BUILT).filter(f -> f.toString().endsWith(".tar.gz")).toList();
    long compiled =
        files(BUILT.resolve("classes")).mapToLong(f -> f.toFile().lastModified()).max().orElse(0);
    boolean fresh = archives.size() == 1 && archives.get(0).toFile().lastModified() >= compiled;
    assumeTrue(fresh || System.getenv("CI") != null, "\"mvn test\" makes no archive");
    scratch = Scratch.create("release");
    finish(start("tar", "-xzf", archives.get(0).toString()), 0);
    release = scratch.folder().resolve(archives.get(0).toFile().getName().replace(".tar.gz", ""));
    link =
        Files.createSymbolicLink(scratch.folder().resolve("tidemark"), release.resolve("tidemark"));
  }

  private static Stream<Path> files(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).toList().stream();
    }
  }

  @AfterAll
  static void remove() {
    if (scratch != null) {
      scratch.close();
    }
  }

  @SideBySide
  @Test
  void theUnitsCommandReplicatesAndStopsCleanlyOnSigterm() throws IOException {
    Database source = Servers.newDatabase();
    Database replica = Servers.newDatabase();
    source.execute("CREATE TABLE t AS SELECT 1 AS k");
    Path file = writeExampleFile(source, replica);
    String unit = Files.readString(release.resolve("deploy/tidemark.service"));
    ChildProcess run =
        start(
            matches("ExecStart=(.*)", unit)
                .get(0)
                .replace("/opt/tidemark", release.toString())
                .replace("/etc/tidemark", scratch.folder().toString())
                .split(" "));
    String tidemark = "TIDEMARK_CONFIG=%s %s ".formatted(file, link);

    shell(tidemark + "wait", 0);
    assertThat(replica.rows("TABLE t")).containsExactly("1");
    assertThat(scratch.folder().resolve("state/data/queue")).isDirectory();
    assertThat(shell(tidemark + "status", 0)).startsWith("Consistent at");
    assertBarOnlyOnATerminal(tidemark + "verify");

    assertThat(run.stop()).isZero();
    assertThat(run.log()).contains("stopping").doesNotContain("ERROR", "Exception");
    eventually(
        () ->
            assertThat(
                    source.rows(
                        "SELECT application_name FROM pg_stat_activity WHERE application_name ~ '^tidemark'"
                            + " AND datname IN ('%s', '%s')"
                                .formatted(source.name(), replica.name())))
                .isEmpty());
    source.execute("INSERT INTO t VALUES (2)");
    run.restart();
    shell(tidemark + "wait", 0);
    assertThat(replica.rows("TABLE t")).containsExactlyInAnyOrder("1", "2");
    assertThat(run.stop()).isZero();
    shell(tidemark + "destroy --yes", 0);
  }

  @SideBySide
  @Test
  void itsLibraryAndItsSourcesGiveAServerRealTables() {
    Postgres.Version version = Postgres.Version.V18;
    RealTables.assumeExtension(version);
    Path sources = release.resolve("extension");
    shell(
        "make -s -C %s PG_CONFIG=%s"
            .formatted(sources, ExtensionLibrary.pgConfig(18).orElseThrow()),
        0);
    shell("chmod a+x %s %s; chmod -R a+rX %s".formatted(scratch.folder(), release, sources), 0);
    String source = Servers.newDatabase().uri();
    for (Path folder : List.of(sources, sources.resolve("lib/18"))) {
      Map<String, String> settings =
          Map.of(
              "shared_preload_libraries", "tidemark", "dynamic_library_path", folder + ":$libdir");
      try (Postgres server = Postgres.start(version, settings)) {
        String replica = server.createDatabase("replica").uri();
        assertThat(shell("%s check --source=%s --replica=%s".formatted(link, source, replica), 0))
            .contains("Layout tables. Its server has loaded the extension.");
      }
    }
  }

  /** The shipped configuration, with this test's databases, folder and port. */
  private static Path writeExampleFile(Database source, Database replica) throws IOException {
    String example = Files.readString(release.resolve("deploy/tidemark.toml"));
    Path file = scratch.folder().resolve("tidemark.toml");
    Files.writeString(
        file,
        example
            .replaceFirst("postgresql://tidemark_source[^\"]*", source.uri())
            .replaceFirst("postgresql://tidemark_replica[^\"]*", replica.uri())
            .replace("/var/lib/tidemark", "state")
            .replace(":8080", ":" + scratch.reservePorts()));
    return file;
  }

  private static void assertBarOnlyOnATerminal(String verify) {
    assertThat(shell(verify, 0)).contains("\ncomparing public.t\n").doesNotContain("\033", "\r");
    if (Files.isExecutable(Path.of("/usr/bin/script")) && Files.exists(Path.of("/proc/self"))) {
      assertThat(shell("TERM=xterm script -qec '%s' /dev/null".formatted(verify), 0))
          .contains("[................] comparing public.t", "\r\033[KNo difference");
    }
  }

  @SideBySide
  @Test
  void everyCommandHasAnExampleAndIsInTheReferenceWithAllItsOptions() throws IOException {
    String reference = Files.readString(release.resolve("docs/reference/commands.md"));
    List<String> commands = matches("(?m)^  ([a-z]+) {2,}[A-Z]", shell(link + " --help", 0));

    assertThat(shell(link + " --version", 0))
        .startsWith(release.toFile().getName().replaceFirst("-", " ") + "\n");
    assertThat(commands).contains("run", "wait");
    commands.parallelStream()
        .filter(command -> !command.equals("help"))
        .forEach(
            command -> {
              String help = shell(link + " help " + command, 0);
              assertThat(help).containsPattern("(?s)Examples?:\n.*tidemark " + command);
              assertThat(help.substring(help.indexOf("Example")))
                  .as("an example that is broken over lines")
                  .doesNotContainPattern("(?m)^  .*\\n[^ \\n]");
              assertThat(reference)
                  .contains("`tidemark " + command)
                  .contains(matches("(?m)^ +(?:-., )?(--[a-z-]+)", help));
            });
  }

  @SideBySide
  @Test
  void bashCompletesCommandsAndOptions() {
    String complete =
        "source <(%s completion); COMP_WORDS=(%s); COMP_LINE=${COMP_WORDS[*]};"
            + " COMP_CWORD=$((${#COMP_WORDS[@]} - 1)); _complete_tidemark 2>/dev/null; echo ${COMPREPLY[*]}";

    assertThat(shell(complete.formatted(link, "tidemark res"), 0)).isEqualTo("resume resync\n");
    assertThat(shell(complete.formatted(link, "tidemark wait --t"), 0)).isEqualTo("--timeout\n");
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(found -> found.group(1)).toList();
  }

  private static String shell(String script, int exitCode) {
    return finish(start("bash", "-c", script), exitCode);
  }

  private static ChildProcess start(String... command) {
    List<String> words =
        new ArrayList<>(List.of("env", "TIDEMARK_CACHE=", "TIDEMARK_OPTS=-XX:TieredStopAtLevel=1"));
    words.addAll(List.of(command));
    return ChildProcess.start(scratch, "command" + COMMANDS.incrementAndGet(), words);
  }
}
