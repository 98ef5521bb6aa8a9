package tidemark.node.io.definitions;

import java.sql.SQLException;
import java.util.Map;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.UnconvertedText;

/**
 * Reads the source's roles, with the memberships and settings by which its policies go, and what
 * they own. Changing those may fire no event trigger.
 */
public final class SourceRoles {
  /** Of a reading that a copy has stored, which keeps only the latest roles. */
  static final String UNKNOWN = "";

  /** Selects a text that changes with the roles. */
  public static final String FINGERPRINT =
      """
      SELECT concat_ws(' ', count(*), sum(xmin::text::int8),
        (SELECT sum(hashtextextended(concat(oid, rolname, rolsuper, rolinherit, rolbypassrls) COLLATE "C", 0)) FROM pg_roles),
        (SELECT concat(count(*), ' ', sum(xmin::text::int8)) FROM pg_db_role_setting), pg_conf_load_time(),
        (SELECT datdba FROM pg_database WHERE datname = current_database()))
      FROM pg_auth_members
      """;

  /**
   * Selects a text that changes with the owners of what reads with its owner's rights: views and
   * {@code SECURITY DEFINER} routines. No scan of the tables' versions notices those.
   */
  public static final String DEFINERS =
      """
      SELECT concat(sum(hashoidextended(id, owner::int8)))
      FROM (
        SELECT ev_class, (SELECT relowner FROM pg_class WHERE oid = ev_class) FROM pg_rewrite WHERE oid >= 16384
        UNION ALL SELECT oid, proowner FROM pg_proc WHERE oid >= 16384 AND prosecdef) owned(id, owner)
      """;

  private static final String ROLES = Sql.load(SourceRoles.class, "roles.sql");
  private static final String OWNERS = Sql.load(SourceRoles.class, "owners.sql");
  private static final String OWNERS_DIGEST =
      "SELECT md5(concat(array_agg(owned ORDER BY owner))) FROM (%s) owned".formatted(OWNERS);

  private static final String UTF8_IN_HEX =
      "^(?:[0-7].|(?:c[2-9a-f]|d.|e0[ab].|ed[89].|(?:e[1-9abcef]|f0[9ab].|f[1-3][89ab].|f48.)[89ab].)[89ab].)*$";

  private final Session source;
  private String fingerprint = "";
  private String ownersDigest = "";
  private String roles = UNKNOWN;

  public SourceRoles(Session source) {
    this.source = source;
  }

  /** The JSON for {@code store_source_roles()}. Cheap if nothing has changed. */
  String read() throws SQLException {
    String now = source.text(FINGERPRINT);
    if (!now.equals(fingerprint)) {
      Map<String, String> parts =
          Map.of(
              "names",
              DatabaseSettings.NAMES,
              "files",
              DatabaseSettings.files(source),
              "owners",
              OWNERS,
              "legible_name",
              legible("rolname::text"),
              "legible_setting",
              legible("written"));
      roles = UnconvertedText.readJson(source, Sql.fill(ROLES, parts::get));
      fingerprint = now;
    }
    return roles;
  }

  /** As {@link #read()}, but anew if that would differ from what another session has read. */
  String read(String recorded) throws SQLException {
    if (!roles.equals(recorded)) {
      fingerprint = "";
    }
    return read();
  }

  /** The owners take a scan, so the fingerprint lacks them. This is for after any DDL. */
  public void lookAtOwners() throws SQLException {
    String now = source.text(OWNERS_DIGEST);
    if (!now.equals(ownersDigest)) {
      fingerprint = "";
      ownersDigest = now;
    }
  }

  /**
   * Shared catalogs keep the bytes of the database that wrote them, so in a UTF8 database their
   * text may be invalid. Such text gets octal escapes.
   */
  private static String legible(String text) {
    return """
        CASE WHEN getdatabaseencoding() <> 'UTF8' THEN %1$s
          WHEN encode(textsend(%1$s), 'hex') COLLATE "C" ~ '%2$s' THEN %1$s ELSE encode(textsend(%1$s), 'escape') END
        """
        .formatted(text, UTF8_IN_HEX);
  }

  /** Whether the last read gave the roles of this {@link #FINGERPRINT}. */
  public boolean hasRead(String other) {
    return fingerprint.equals(other);
  }
}
