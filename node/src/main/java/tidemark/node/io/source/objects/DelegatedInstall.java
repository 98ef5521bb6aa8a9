package tidemark.node.io.source.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * How a role that may not create event triggers gets a {@link SourceObjects}. An administrator (a
 * superuser, or a hosted service's nearest equivalent) creates four functions once for each
 * release, which install, upgrade and remove Tidemark's objects with the administrator's rights,
 * remove themselves, and can do nothing else.
 */
public final class DelegatedInstall {
  /** Stand-ins for the functions' arguments, with no character that quoting would change. */
  private static final String NAME = "@objects_schema@";

  private static final String PURPOSE = "@purpose@";

  /**
   * Anyone could create a schema of such a name, to have us call their code. An owner who can take
   * on our role anyway gains nothing by that.
   */
  private static final String USABLE =
      "SELECT nspname FROM pg_namespace n WHERE nspname ~ '^tidemark_grants_[0-9a-f]+$'"
          + " AND pg_has_role(nspowner, current_user, 'MEMBER') AND has_schema_privilege(n.oid, 'USAGE')";

  private final String role;
  private final String installation;

  private DelegatedInstall(String role) {
    this.role = role;
    installation = InstallScript.of(NAME, PURPOSE);
  }

  /** The delegation to this session's role, if an administrator has made one. */
  static Optional<DelegatedInstall> find(Session session) throws SQLException {
    DelegatedInstall wanted = new DelegatedInstall(session.text("SELECT current_user"));
    return usable(session).contains(wanted.schema()) ? Optional.of(wanted) : Optional.empty();
  }

  /** What the administrator runs. */
  public static String script(String role, TableSelection selection) {
    return new DelegatedInstall(role).script(new SourceCatalog(selection));
  }

  private String script(SourceCatalog catalog) {
    Map<String, String> named = Map.of("role", Sql.literal(role));
    return catalog.query(
        "grants.sql",
        Map.of(
            "name",
            schema(),
            "role",
            Sql.name(role),
            "role_name",
            Sql.literal(role),
            "installation",
            Sql.literal(installation),
            "upgrading",
            Sql.literal(SourceUpgrade.script(NAME)),
            "replicating",
            Sql.literal(catalog.query("grant-role.sql", named)),
            "sandbox",
            Sql.literal(catalog.query("grant-sandbox.sql", named)),
            "reading",
            Sql.literal(catalog.query("grant-tables.sql", named))));
  }

  /** Named for its contents, so that one made for another role or version is not used. */
  String schema() {
    String digest = Hashing.sha256().hashString(role + installation, UTF_8).toString();
    return "tidemark_grants_" + digest.substring(0, 12);
  }

  void install(Session session, String name, String purpose) throws SQLException {
    guarded(session, schema(), "install", "text,text")
        .call("SELECT " + schema() + ".install(?, ?)", name, purpose);
  }

  void upgrade(Session session, String name) throws SQLException {
    guarded(session, schema(), "upgrade", "text").call("SELECT " + schema() + ".upgrade(?)", name);
  }

  /**
   * Removes an installation through a delegation of its owner, and returns false if there is none.
   * This release's is preferred: an older one may not know all of the objects.
   */
  static boolean remove(Session session, String name) throws SQLException {
    Optional<String> schema =
        session.first(
            USABLE
                + " AND NOT EXISTS (SELECT FROM pg_namespace objects_schema WHERE objects_schema.nspname = ?"
                + " AND NOT pg_has_role(n.nspowner, objects_schema.nspowner, 'USAGE'))"
                + " ORDER BY nspname = ? DESC",
            row -> row.getString(1),
            name,
            new DelegatedInstall(session.text("SELECT current_user")).schema());
    if (schema.isPresent()) {
      guarded(session, schema.get(), "remove", "text")
          .call("SELECT " + schema.get() + ".remove(?)", name);
    }
    return schema.isPresent();
  }

  /** The schemas of the delegations that this session's role may use. */
  public static List<String> usable(Session session) throws SQLException {
    return session.texts(USABLE);
  }

  /** Drops one of those. The role keeps its {@code REPLICATION} and {@code SELECT}. */
  public static void uninstall(Session session, String schema) throws SQLException {
    guarded(session, schema, "uninstall", "").call("SELECT " + schema + ".uninstall()");
  }

  /** Keeps the function from being dropped, and fails unless its schema is still a usable one. */
  private static Session guarded(Session session, String schema, String function, String types) {
    return session.guardedBy(
        "SELECT pg_get_object_address('function', '{%s,%s}', '{%s}')"
            .formatted(schema, function, types),
        "SELECT 1 / count(*) FROM (%s) usable WHERE nspname = '%s'".formatted(USABLE, schema));
  }
}
