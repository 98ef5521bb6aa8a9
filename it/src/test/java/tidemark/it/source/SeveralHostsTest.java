package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Decoding;
import tidemark.node.base.config.SourceUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.physical.DecoderChoice;

/** Which of the hosts in the source's URI gets the session. */
class SeveralHostsTest {
  @Test
  void aPrimaryThatIsReadOnlyByDefaultComesAfterAWritableOneAndAStandbyNever() throws SQLException {
    try (Postgres stopped = Postgres.start()) {
      stopped
          .createDatabase("source")
          .execute("ALTER DATABASE source SET default_transaction_read_only = on");
      stopped.stop();
      try (Postgres other = stopped.startStandby(Map.of())) {
        assertThatThrownBy(() -> chosen(stopped, other)).isInstanceOf(SQLException.class);

        stopped.restart();
        assertThat(chosen(other, stopped)).isEqualTo(stopped.port());
        assertThat(chosen(stopped, other)).isEqualTo(stopped.port());
        other.stop();
        assertThat(chosen(stopped, other)).isEqualTo(stopped.port());

        other.restart();
        other
            .database("postgres")
            .execute("SELECT pg_promote()", "ALTER DATABASE source RESET ALL");
        // The driver remembers for some seconds what it has found a host to be.
        eventually(() -> assertThat(chosen(stopped, other)).isEqualTo(other.port()));
      }
    }
  }

  @Test
  void theLoginForPhysicalDecodingIsTriedAtThePrimary() throws SQLException {
    try (Postgres primary = Postgres.start()) {
      primary.createDatabase("source");
      primary.stop();
      try (Postgres standby = primary.startStandby(Map.of());
          Scope scope = new Scope()) {
        primary.restart();
        Database source =
            Database.source(
                (DatabaseUri)
                    SourceUri.parse(
                        "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/source"
                            .formatted(standby.port(), primary.port())));

        DecoderChoice choice =
            DecoderChoice.find(source, source.open(scope, "test"), Decoding.AUTO, List.of());

        assertThat(choice.decoder()).as(choice.reason()).isEqualTo("physical");
      }
    }
  }

  @Test
  void aServerThatIsReadOnlyByItsOwnSettingCountsAsFenced() {
    try (Postgres fenced = Postgres.start()) {
      fenced.createDatabase("source");
      fenced.configure(Map.of("default_transaction_read_only", "on"));
      fenced.stop();
      try (Postgres standby = fenced.startStandby(Map.of())) {
        fenced.restart();
        assertThatThrownBy(() -> chosen(fenced, standby)).hasMessageContaining("targetServerType");
      }
    }
  }

  private static long chosen(Postgres first, Postgres second) throws SQLException {
    String uri =
        "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/source"
            .formatted(first.port(), second.port());
    try (Scope scope = new Scope()) {
      return Database.source((DatabaseUri) SourceUri.parse(uri))
          .open(scope, "test")
          .number("SELECT inet_server_port()");
    }
  }
}
