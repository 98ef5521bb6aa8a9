package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Scratch;

/** A real pooler before one server. */
final class PgBouncer {
  private PgBouncer() {}

  /** The database, as reached through a pooler that ends with the scratch folder. */
  static Database before(Database server, String mode, Scratch scratch) throws IOException {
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
            """
                .formatted(server.host(), server.port(), port, users, mode));
    List<String> command =
        new ArrayList<>(List.of(Tools.require("pgbouncer").toString(), file.toString()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--user=nobody");
    }
    ChildProcess process = ChildProcess.start(scratch, "pgbouncer-" + mode, command);
    Database pooled = new Database(port, server.name());
    eventually(() -> assertThat(refusal(pooled, "SELECT")).as(process::log).isEmpty());
    return pooled;
  }
}
