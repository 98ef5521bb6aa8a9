package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/** A head's {@code postgres_fdw} may be in a schema in which users can create functions. */
class HeadExtensionTest {
  private static final String TRAP =
      """
      GRANT CREATE ON SCHEMA public TO pg_checkpoint; SET ROLE pg_checkpoint;
      CREATE TABLE sprung AS SELECT current_user AS who LIMIT 0;
      CREATE FUNCTION postgres_fdw_disconnect(text) RETURNS bool LANGUAGE sql
        AS 'INSERT INTO public.sprung VALUES (current_user) RETURNING true'
      """;

  private static final String READERS =
      "SELECT pid FROM pg_stat_activity WHERE application_name = 'tidemark reader'";

  /** A server that has been upgraded has this version, which lacks the function. */
  @SideBySide
  @Test
  void theGateRenewsItsConnectionsWithNoFunctionOfThatSchema() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (k int PRIMARY KEY)");
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer)) {
      Database head = site.heads().get(0).database();
      Database copy = site.copies().get(0).database();
      head.execute("CREATE EXTENSION postgres_fdw VERSION '1.0'");
      try (Replication replication = Replication.between(source, site, it -> it)) {
        replication.catchUp();
        head.execute(TRAP);

        // Only the renewals go on making new connections.
        Set<String> earlier = new HashSet<>(copy.rows(READERS));
        Set<String> later = new HashSet<>();
        eventually(
            () -> {
              later.addAll(copy.rows(READERS));
              later.removeAll(earlier);
              assertThat(later.size() >= 3 || !head.rows("TABLE sprung").isEmpty()).isTrue();
            });
        assertThat(head.rows("TABLE sprung")).isEmpty();
      }
    }
  }
}
