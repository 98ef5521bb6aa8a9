package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.PhysicalDecodingTest.awaitPhysical;
import static tidemark.it.source.PhysicalDecodingTest.decoding;
import static tidemark.it.source.Sources.createSource;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** A proxy has the source claim a minor release that Tidemark has not been checked against. */
class NewerReleaseTest {
  @SideBySide
  @Test
  void itIsDecodedOnceBothDecodersHaveAgreedAndStaysSoAfterARestart() throws IOException {
    try (Postgres server = Servers.small(Postgres.Version.V18);
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source = createSource(server, "CREATE TABLE t (k serial PRIMARY KEY, v jsonb)");
      proxy.replace("SHOW server_version_num", "SELECT 180099::text    ");
      try (Replication replication =
          Replication.between(
              new Database(proxy.port(), Sources.NAME),
              Servers.newDatabase(),
              cluster -> cluster.set("decoding", "auto"))) {
        replication.assertSameAfter("INSERT INTO t DEFAULT VALUES");
        eventually(
            () ->
                assertThat(decoding(replication).path("reason").asText())
                    .contains("PostgreSQL 18.99"));
        assertThat(replication.run().log()).doesNotContain("physical decoder takes over");

        try (SteadyWriter unused =
            new SteadyWriter(
                source,
                Duration.ofMillis(5),
                random -> "INSERT INTO t (v) VALUES ('[%d]')".formatted(random.nextInt()))) {
          awaitPhysical(replication);
        }
        replication.assertSame();
        assertThat(replication.run().log())
            .containsSubsequence("both decoders have agreed", "physical decoder takes over");

        replication.run().restart();
        replication.assertSameAfter("INSERT INTO t DEFAULT VALUES");
        awaitPhysical(replication);
      }
    }
  }
}
