package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A head logs in to a copy as carefully as the copy's URI demands. */
class HeadLoginTest {

  @Test
  void aHeadDoesNotSendThePasswordInClearIfTheUriForbidsIt() throws IOException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (k int PRIMARY KEY)");
    try (Site site =
        Site.start(new Site.Layout(1, 1, 1, false), () -> Servers.small(Postgres.Version.V18))) {
      Site.Server copy = site.copies().get(0);
      copy.database().execute("ALTER ROLE postgres PASSWORD 'secret'");
      String uri =
          copy.database().uri() + "?password=secret&require_auth=!password&channel_binding=disable";
      try (Replication replication =
          Replication.between(
              source, site, cluster -> cluster.set("sites.main.shards", "[[\"" + uri + "\"]]"))) {
        replication.assertSame();
        replication.run().kill();
        Database head = replication.replica();

        Files.writeString(
            copy.postgres().dataFolder().resolve("pg_hba.conf"), "host all all all password");
        copy.database().execute("SELECT pg_reload_conf()");

        eventually(
            () ->
                assertThatThrownBy(() -> head.rows("TABLE items"))
                    .hasStackTraceContaining("server requested a cleartext password"));
        assertThat(head.rows("SELECT srvoptions FROM pg_foreign_server"))
            .allMatch(options -> options.contains("channel_binding=disable"));
      }
    }
  }
}
