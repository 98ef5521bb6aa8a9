package tidemark.node.source.footprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import tidemark.node.config.Selection;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;

/**
 * How a role that is no superuser gets a {@link Footprint}, whose event triggers need one. A
 * superuser creates three functions once, which install and remove a footprint in the superuser's
 * name, remove themselves, and can do nothing else.
 */
public final class Delegation {
  /** Stand-ins for the functions' arguments, with no character that quoting would change. */
  private static final String NAME = "@footprint@";

  private static final String PURPOSE = "@purpose@";

  private final String role;
  private final SourceCatalog catalog;
  private final String installation;

  Delegation(String role, SourceCatalog catalog) {
    this.role = role;
    this.catalog = catalog;
    installation = Footprint.script(NAME, PURPOSE);
  }

  /** What the superuser runs. */
  public static String script(String role, Selection selection) {
    return new Delegation(role, new SourceCatalog(selection)).script();
  }

  private String script() {
    String reading = catalog.query("grant-tables.sql", Map.of("role", Sql.literal(role)));
    String sandbox = catalog.query("grant-sandbox.sql", Map.of("role", Sql.literal(role)));
    return catalog.query(
        "grants.sql",
        Map.of(
            "schema", schema(),
            "role", Sql.name(role),
            "role_name", Sql.literal(role),
            "installation", Sql.literal(installation),
            "sandbox", Sql.literal(sandbox),
            "reading", Sql.literal(reading)));
  }

  /** Named for its contents, so that one made for other tables or another version is not used. */
  String schema() {
    String digest = Hashing.sha256().hashString(role + installation, UTF_8).toString();
    return "tidemark_grants_" + digest.substring(0, 12);
  }

  void install(Session session, String name, String purpose) throws SQLException {
    session.call("SELECT " + schema() + ".install(?, ?)", name, purpose);
  }

  /** Any delegation to this role will do: all remove alike. */
  static void remove(Session session, String name) throws SQLException {
    List<String> schemas = usable(session);
    if (schemas.isEmpty()) {
      throw new SQLException("only a superuser can remove " + name, "42501");
    }
    session.call("SELECT " + schemas.get(0) + ".remove(?)", name);
  }

  /** The schemas of the delegations that this session's role may use; for a superuser, all. */
  public static List<String> usable(Session session) throws SQLException {
    return session.texts(
        "SELECT nspname FROM pg_namespace n JOIN pg_roles r ON r.oid = nspowner"
            + " WHERE nspname ~ '^tidemark_grants_[0-9a-f]+$' AND rolsuper"
            + " AND has_schema_privilege(n.oid, 'USAGE')");
  }

  /** Drops one of those. The role keeps its {@code REPLICATION} and {@code SELECT}. */
  public static void resign(Session session, String schema) throws SQLException {
    session.call("SELECT " + schema + ".resign()");
  }
}
