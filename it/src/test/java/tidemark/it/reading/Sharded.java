package tidemark.it.reading;

import static tidemark.it.fixture.Copies.currentTable;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.UnaryOperator;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Site;

/** A site, and the replication whose replica is its first head. */
record Sharded(Site site, Replication replication) implements AutoCloseable {
  static final String ITEMS =
      "CREATE TABLE items (k int PRIMARY KEY, v int); INSERT INTO items SELECT k, 0 FROM generate_series(1, 300) k";

  static Sharded of(String schema, String... settings) {
    Database source = Servers.newDatabase();
    source.execute(schema);
    return of(
        source,
        Site.start(new Site.Layout(3, 1, 1, false), Site::smallServer),
        cluster -> settings.length == 0 ? cluster : cluster.set(settings[0], settings[1]));
  }

  static Sharded of(Database source, Site site, UnaryOperator<LocalCluster.Builder> choices) {
    return new Sharded(
        site, Replication.between(source, site, cluster -> choices.apply(cluster.channels(12))));
  }

  Database head() {
    return replication.replica();
  }

  Site.Server shard(int number) {
    return site.copiesOf(number).get(0);
  }

  /** The keys of a table's current rows, as the shard itself stores them. */
  List<String> keysOn(int shard, String table) {
    Database database = shard(shard).database();
    return database.rows("SELECT k FROM " + currentTable(database, table) + " ORDER BY k");
  }

  @Override
  public void close() {
    try (site) {
      replication.close();
    }
  }

  /** A transaction that has its LSN, and has touched no table yet. */
  static Connection snapshotOf(Sharded sharded) throws SQLException {
    sharded.replication().assertSame();
    Connection reader = sharded.head().connect();
    try (Statement statement = reader.createStatement()) {
      statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT tidemark.consistent_lsn()");
    }
    return reader;
  }

  static String refusalWithin(Statement transaction, String query) throws SQLException {
    transaction.execute("SAVEPOINT before");
    try {
      transaction.execute(query);
      return "";
    } catch (SQLException refused) {
      transaction.execute("ROLLBACK TO before");
      return refused.getSQLState();
    }
  }
}
