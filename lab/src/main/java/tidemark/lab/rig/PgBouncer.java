package tidemark.lab.rig;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A real pooler before one server. It ends with the scratch folder. */
public record PgBouncer(Database pooled, Path file, ChildProcess process) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** The program, if it is on the path. */
  public static Optional<Path> installed() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, "pgbouncer"))
        .filter(Files::isExecutable)
        .findFirst();
  }

  public static PgBouncer start(Path program, Database server, String mode, Scratch scratch)
      throws IOException {
    int port = scratch.reservePorts();
    Path users = Files.writeString(scratch.folder().resolve(mode + ".txt"), "\"postgres\" \"\"\n");
    Path file =
        Files.writeString(
            scratch.folder().resolve(mode + ".ini"),
            """
            [databases]
            * = host=%s port=%d
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %d
            unix_socket_dir =
            auth_type = trust
            auth_file = %s
            pool_mode = %s
            default_pool_size = 60
            server_login_retry = 0.2
            """
                .formatted(server.host(), server.port(), port, users, mode));
    List<String> command = new ArrayList<>(List.of(program.toString(), file.toString()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--user=nobody");
    }
    ChildProcess process = ChildProcess.start(scratch, "pgbouncer-" + mode, command);
    if (!Wait.until(
        START_TIMEOUT, () -> !process.isAlive() || process.log().contains("process up"))) {
      throw process.failure("did not start");
    }
    process.requireAlive();
    return new PgBouncer(new Database(port, server.name()), file, process);
  }

  /** A command for {@code tidemark switchover --on-open}. */
  public String followingThePrimary() {
    return "sed -i \"s/host=.* port=.*/host=$TIDEMARK_PRIMARY_HOST port=$TIDEMARK_PRIMARY_PORT/\" '%s' && kill -HUP %d"
        .formatted(file, process.pid());
  }
}
