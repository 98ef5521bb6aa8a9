package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.VersionedFormat;
import tidemark.node.base.migration.Reinstallation;
import tidemark.node.base.migration.SqlSteps;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * Gives an installation on the source this release's functions, in one transaction that locks no
 * table of the user's. The slot, the publications, the notes and the secret stay as they are.
 */
public final class SourceUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(SourceUpgrade.class);

  private SourceUpgrade() {}

  /**
   * Whether the installation is in an older format. One that has lost an event trigger is not: it
   * may have missed schema changes, which a new trigger would hide. Fails for a newer format.
   */
  public static boolean isDue(Session session, String name) throws SQLException {
    Optional<Integer> format =
        session.first(new SourceCatalog(name).query("format.sql", Map.of()), row -> row.getInt(1));
    Optional<Problem> refusal =
        format.flatMap(
            found -> VersionedFormat.STATE.refusal("the source's schema " + name, found));
    if (refusal.isPresent()) {
      throw new ProblemException(List.of(refusal.get()));
    }
    return format.filter(found -> found < VersionedFormat.STATE.written()).isPresent();
  }

  /** Why this session's role could not upgrade the installation, if that is due. */
  public static Optional<Problem> obstacle(Session session, String name) throws SQLException {
    if (!isDue(session, name)
        || owns(session, name)
        || DelegatedInstall.find(session).isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "user %s may not upgrade Tidemark's functions on the source"
                .formatted(session.text("SELECT quote_ident(current_user)")),
            "They are an older release's, and belong to an administrator.",
            "Have the administrator run the SQL that this release's \"tidemark grants\" prints. The older release can go on meanwhile."));
  }

  /**
   * Present if the first release's {@code promote} has stopped the source. Only that release knows
   * how to take its triggers and indexes off the user's tables.
   */
  public static Optional<Problem> olderStop(Session session) throws SQLException {
    return session.first(
        "SELECT nspname FROM pg_namespace"
            + " WHERE nspname ~ '^tidemark_stop_[0-9a-f]{32}$' AND pg_has_role(nspowner, current_user, 'MEMBER')",
        row ->
            new Problem(
                "an older release of Tidemark has stopped the source for a promotion",
                "This release cannot undo that, or remove the schema %s."
                    .formatted(row.getString(1)),
                "Run the older release's \"tidemark promote\" again, or its \"tidemark destroy\"."));
  }

  /**
   * Comes before capture relies on the installation, at every connection: a source that was
   * restored, or has failed over, may have the older one again.
   *
   * @param asking a session of any kind, so that no other is needed unless the upgrade is due
   */
  public static void runIfDue(Scope parent, Database source, Session asking, String name)
      throws SQLException {
    if (!isDue(asking, name)) {
      return;
    }
    try (Scope scope = parent.own(new Scope())) {
      Session session = source.open(scope, "upgrade");
      Optional<Problem> obstacle = obstacle(session, name);
      if (obstacle.isPresent()) {
        throw new ProblemException(List.of(obstacle.get()));
      } else if (owns(session, name)) {
        session.execute(script(name));
      } else {
        DelegatedInstall.find(session).orElseThrow().upgrade(session, name);
      }
      LOG.info("upgraded the functions on the source");
    }
  }

  private static boolean owns(Session session, String name) throws SQLException {
    return session.queryBoolean(
        "SELECT pg_has_role(nspowner, 'USAGE') FROM pg_namespace WHERE nspname = ?", name);
  }

  /** One statement, which does nothing unless the upgrade is due. */
  static String script(String name) {
    SourceCatalog catalog = new SourceCatalog(name);
    StringBuilder first = new StringBuilder();
    StringBuilder last = new StringBuilder();
    for (int format : VersionedFormat.STATE.upgrades()) {
      first.append(step(format, SqlSteps.SOURCE.first(format), name));
      last.append(step(format, SqlSteps.SOURCE.last(format), name));
    }
    // The bodies of these are the selection of tables.
    Set<String> kept =
        Set.of(name + ".is_selected", name + ".selects_everything", name + ".accepted");
    String changes =
        first
            + Reinstallation.of(InstallScript.of(name, ""), kept)
            + last
            + Reinstallation.DROP_SUPERSEDED
            + catalog.query("hand-over.sql", Map.of());
    Map<String, String> values =
        Map.of(
            "changes", Sql.literal(changes),
            "written", Integer.toString(VersionedFormat.STATE.written()));
    return "DO " + Sql.literal(catalog.query("upgrade.sql", values));
  }

  private static String step(int format, String script, String name) {
    String body =
        "BEGIN IF current_setting('tidemark.upgrading_from')::int < %d THEN EXECUTE %s; END IF; END";
    return script.isEmpty()
        ? ""
        : "DO %s;\n"
            .formatted(
                Sql.literal(body.formatted(format, Sql.literal(script.replace("{name}", name)))));
  }
}
