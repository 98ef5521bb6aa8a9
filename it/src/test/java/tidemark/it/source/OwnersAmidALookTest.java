package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.source.objects.CatalogTripwire;
import tidemark.node.io.source.objects.SourceCatalog;

/** Among many tables, a look reads the owners and the changed tables' versions in two queries. */
class OwnersAmidALookTest {
  private static final String SCHEMA =
      """
      CREATE ROLE leaver; CREATE TABLE parent (k int) PARTITION BY LIST (k); ALTER TABLE parent OWNER TO leaver;
      DO $$ BEGIN FOR n IN 1..1000 LOOP EXECUTE format('CREATE TABLE many_%s ()', n); END LOOP; END $$""";

  /** Only the query of some tables' versions has this. */
  private static final String SECOND_QUERY = "id = ANY (?::int4[]::oid[])";

  @Test
  void aChangeOfOwnersBetweenThemIsNoticed() throws SQLException {
    try (Postgres server = Postgres.start(Map.of("autovacuum", "off", "shared_buffers", "32MB"));
        WatchedSource source = WatchedSource.on(server, SCHEMA);
        Connection connection = source.database().connect()) {
      AtomicBoolean isDue = new AtomicBoolean();
      Session session =
          new Session(
              Reflection.newProxy(
                  Connection.class,
                  (proxy, method, arguments) -> {
                    if (method.getName().equals("prepareStatement")
                        && arguments[0].toString().contains(SECOND_QUERY)
                        && isDue.getAndSet(false)) {
                      source.execute("REASSIGN OWNED BY leaver TO postgres");
                    }
                    return method.invoke(connection, arguments);
                  }));
      session.execute("SET max_parallel_workers_per_gather = 0");
      CatalogTripwire tripwire = new CatalogTripwire(session, new SourceCatalog(source.name()));
      for (int i = 0; i < 3; i++) {
        findsOtherOwners(source, session, tripwire);
      }
      assertThat(findsOtherOwners(source, session, tripwire)).isFalse();

      isDue.set(true);
      boolean atOnce = findsOtherOwners(source, session, tripwire);

      assertThat(isDue).isFalse();
      assertThat(atOnce || findsOtherOwners(source, session, tripwire)).isTrue();
    }
  }

  /** One look, after an invalidation that changes no version. */
  private static boolean findsOtherOwners(
      WatchedSource source, Session session, CatalogTripwire tripwire) throws SQLException {
    source.execute("CREATE INDEX i ON parent (k); DROP INDEX i");
    session.list(
        tripwire.query(),
        row -> {
          tripwire.note(row);
          return true;
        });
    tripwire.versions();
    return tripwire.mayHaveOtherOwners();
  }
}
