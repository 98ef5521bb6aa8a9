package tidemark.node.io.replica.versions.head;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.SQLException;
import java.util.Map;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.versions.view.ShardView;

/**
 * An object on a copy of a shard, which shows that the copy has the shard views of one schema.
 *
 * <p>A copy that lacks a view cannot refuse a query for it: PostgreSQL raises 42P01 first, which no
 * client retries. But a copy loses views only in a restart or a rebuild, which end the head's
 * connections. So those connections name the marker in a setting, and a copy without it refuses
 * them, whether or not a gate is running. It is a text search configuration, since any role can
 * create one, and PostgreSQL checks at login that it exists.
 *
 * <p>Its name also says which shard of which replicator the copy holds. So a database that has come
 * to the wrong address refuses the head too.
 *
 * @param fingerprint of the names of the views
 */
public record SchemaMarker(String name, String fingerprint) {
  private static final String MARKERS =
      "SELECT oid, substring(cfgname FROM '^schema_([0-9]+)')::int8 AS since FROM pg_ts_config"
          + " WHERE cfgnamespace = 'tidemark_data'::regnamespace AND cfgname ~ '^schema_'";

  /** Selects the statements that drop all markers, for a copy that is about to lose its views. */
  public static final String DROP_ALL =
      "SELECT format('DROP TEXT SEARCH CONFIGURATION IF EXISTS %s', oid::regconfig) FROM pg_ts_config"
          + " WHERE cfgnamespace = 'tidemark_data'::regnamespace";

  /**
   * The marker that a copy has whenever it has its tables, of any schema. A head names it until it
   * knows of a schema's. To readers, a shard that has come back empty then looks like one that is
   * still down, so they retry, rather than like one that lacks their table.
   */
  static String ready(String replicator, String place) {
    return "tidemark_data.ready_" + owner(replicator, place);
  }

  public static String createReady(String replicator, String place) {
    return "CREATE TEXT SEARCH CONFIGURATION " + ready(replicator, place) + " (COPY = simple)";
  }

  /**
   * The marker for this catalog, which is created if the copy's latest one is for other views. A
   * change that keeps them, such as a new index, makes no head connect again.
   */
  public static SchemaMarker ensure(Session copy, Catalog catalog, Lsn since) throws SQLException {
    String fingerprint = fingerprint(catalog);
    String owner =
        copy.first(
                "SELECT id, place FROM tidemark_data.setup",
                row -> owner(row.getString(1), row.getString(2)))
            .orElseThrow();
    Map<String, String> values =
        Map.of(
            "markers",
            MARKERS,
            "fingerprint",
            fingerprint,
            "since",
            Long.toString(since.bits()),
            "owner",
            owner);
    copy.execute(Sql.template(SchemaMarker.class, "mark-schema.sql", values));
    return new SchemaMarker(
        copy.text("SELECT oid::regconfig FROM (" + MARKERS + ") m ORDER BY since DESC LIMIT 1"),
        fingerprint);
  }

  /** That of a copy whose views are made for this catalog. */
  public static String fingerprint(Catalog catalog) {
    Hasher hasher = Hashing.sha256().newHasher();
    catalog.tables().stream()
        .map(table -> new ShardView(table).name())
        .sorted()
        .forEach(name -> hasher.putString(name, UTF_8));
    return hasher.hash().toString();
  }

  private static String owner(String replicator, String place) {
    return Hashing.sha256().hashString(replicator + " " + place, UTF_8).toString().substring(0, 16);
  }
}
