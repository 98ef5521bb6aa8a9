package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.PgBouncer;
import tidemark.lab.rig.Scratch;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

class PoolerTest {
  private static final String WHAT_THE_APPLICATION_GETS =
      "SELECT to_regclass('t'), current_setting('statement_timeout'), current_setting('row_security'),"
          + " current_setting('synchronous_commit'), current_setting('extra_float_digits')";

  /** Readers are evicted, and waits explained, by that number. */
  @Test
  void aSessionKnowsItsBackendThoughAPoolerNamesAnother() throws IOException, SQLException {
    try (Scratch scratch = Scratch.create("pooler");
        Scope scope = new Scope()) {
      Database pooled =
          PgBouncer.start(Tools.require("pgbouncer"), Servers.newDatabase(), "session", scratch)
              .pooled();

      Session session =
          tidemark.node.base.postgres.Database.replica(DatabaseUri.parse(pooled.uri()))
              .open(scope, "test");

      assertThat(session.guardedBy().backendPid())
          .isEqualTo(session.number("SELECT pg_backend_pid()"));
    }
  }

  @ParameterizedTest
  @CsvSource({"transaction, source", "transaction, replica", "statement, source"})
  void aPoolerThatSharesSessionsIsRefusedAndItsClientsNoticeNothing(String mode, String side)
      throws IOException {
    Database server = Servers.newDatabase();
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY)",
        "ALTER DATABASE %s SET statement_timeout = '30s'".formatted(server.name()));
    try (Scratch scratch = Scratch.create("pooler")) {
      Database pooled = PgBouncer.start(Tools.require("pgbouncer"), server, mode, scratch).pooled();
      List<String> before = pooled.rows(WHAT_THE_APPLICATION_GETS);
      String other = side.equals("source") ? "--replica" : "--source";
      List<String> arguments =
          List.of("check", "--" + side, pooled.uri(), other, Servers.newDatabase().uri());

      assertThat(finish(Commands.start(scratch, "check", arguments), 2))
          .contains("pooler in " + mode + " mode", "or a pool in session mode");
      assertThat(pooled.rows(WHAT_THE_APPLICATION_GETS)).isEqualTo(before);
    }
  }
}
