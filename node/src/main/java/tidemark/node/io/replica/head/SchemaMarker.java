package tidemark.node.io.replica.head;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.SQLException;
import java.util.Map;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.view.ShardView;

/**
 * An object on a copy of a shard, which shows that the copy has the shard views of one schema.
 *
 * <p>A copy that lacks a view cannot refuse a query for it: PostgreSQL raises 42P01 first, which no
 * client retries. But a copy loses views only in a restart or a rebuild, which end the head's
 * connections. So those connections name the marker in a setting, and a copy without it refuses
 * them, whether or not a gate is running. It is a text search configuration, since any role can
 * create one, and PostgreSQL checks at login that it exists.
 *
 * @param fingerprint of the names of the views
 */
public record SchemaMarker(String name, String fingerprint) {
  private static final String MARKERS =
      "SELECT oid, substring(cfgname FROM '^schema_([0-9]+)')::int8 AS since FROM pg_ts_config"
          + " WHERE cfgnamespace = 'tidemark_data'::regnamespace AND cfgname ~ '^schema_'";

  /** Selects the statements that drop all markers, for a copy that is about to lose its views. */
  public static final String DROP_ALL =
      "SELECT format('DROP TEXT SEARCH CONFIGURATION IF EXISTS %s', oid::regconfig) FROM ("
          + MARKERS
          + ") m";

  /**
   * The marker for this catalog, which is created if the copy's latest one is for other views. A
   * change that keeps them, such as a new index, makes no head connect again.
   */
  public static SchemaMarker ensure(Session copy, Catalog catalog, Lsn since) throws SQLException {
    String fingerprint = fingerprint(catalog);
    Map<String, String> values =
        Map.of(
            "markers", MARKERS, "fingerprint", fingerprint, "since", Long.toString(since.bits()));
    copy.execute(Sql.template(SchemaMarker.class, "mark-schema.sql", values));
    return new SchemaMarker(
        copy.text("SELECT 'tidemark_data.schema_' || max(since) FROM (" + MARKERS + ") m"),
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
}
