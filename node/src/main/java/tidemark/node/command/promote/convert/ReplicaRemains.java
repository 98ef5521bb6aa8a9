package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.bootstrap.inplace.Workspace;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.definitions.SqlText;
import tidemark.node.io.replica.ReadOnlyDefault;
import tidemark.node.io.replica.RestoreExemption;

/** The steps that undo what Tidemark has done to the database itself while it was a replica. */
final class ReplicaRemains {
  private static final Pattern EXTENSION =
      Pattern.compile("^CREATE EXTENSION IF NOT EXISTS (\\S+)");

  private final Session session;
  private final PromotedTables outline;
  private final EarlyReaders readers;
  private final ConversionSteps steps;

  /** The source's, without quotes, by their OIDs. */
  private final Map<Integer, String> schemas = new HashMap<>();

  ReplicaRemains(
      Session session, PromotedTables outline, EarlyReaders readers, ConversionSteps steps) {
    this.readers = readers;
    this.session = session;
    this.outline = outline;
    this.steps = steps;
    outline.names().stream()
        .filter(name -> name.kind() == Name.Namespace.SCHEMA)
        .forEach(name -> schemas.put(name.owner(), Sql.unquoted(name.name())));
  }

  /** To come before any of the source's definitions. */
  void addSteps() throws SQLException {
    steps.add(ConversionPhase.CONVERT, "the setting for JIT", "SELECT tidemark_data.reset_jit()");
    // A server that an older release has fenced is not upgraded, and has withdrawn them already.
    if (session.queryBoolean(
        "SELECT to_regproc('tidemark_data.withdraw_schema_grants') IS NOT NULL")) {
      withdrawSchemaGrants();
    }
    if (isFormerSource()) {
      steps.add(
          ConversionPhase.CONVERT,
          "removing the event trigger of a former source",
          "DROP EVENT TRIGGER IF EXISTS tidemark_sealed; DROP FUNCTION IF EXISTS"
              + " tidemark.refuse_stray_table");
      dropFormerExtensions(ConversionPhase.CONVERT);
    }
    if (steps.hasAllDdl()) {
      dropFormerSchemas();
    }
    if (session.hasRelation("tidemark.switchover")) {
      // See seal-creation.sql. If the source has revoked these, that follows.
      steps.add(
          ConversionPhase.CONVERT,
          "the right to create large objects",
          Workspace.UNWRAP_LARGE_OBJECTS
              + "; GRANT EXECUTE ON FUNCTION lo_creat(int), lo_create(oid), lo_from_bytea(oid,"
              + " bytea) TO PUBLIC");
    }
    widenRoleSettings();
    steps.nextStage();
  }

  /** Whether it sets {@code default_transaction_read_only} for the whole database. */
  static boolean isReadOnlyDefault(Statement statement) {
    return statement.subject().equals("the database's setting default_transaction_read_only");
  }

  /**
   * The replica's read-only default gives way to the source's own, if that has one. Clients find
   * the primary by this setting, so it changes only when the tables open.
   */
  void endReadOnlyDefault() {
    Optional<Statement> ofSource =
        outline.all(Statement.class).stream().filter(ReplicaRemains::isReadOnlyDefault).findAny();
    steps.require(
        ConversionPhase.OPEN,
        "the read-only default",
        ofSource.isEmpty() ? ReadOnlyDefault.RESET : RestoreExemption.RESET);
    if (ofSource.isPresent()) {
      steps.add(ConversionPhase.OPEN, ofSource.get().subject(), ofSource.get().sql());
      steps.note(
          "The database has the source's default_transaction_read_only. If that was only to keep writers off the source, reset it with ALTER DATABASE.");
    }
  }

  /** To come after the old row versions have gone, which may have needed an extension. */
  void addLastSteps() throws SQLException {
    steps.add(
        ConversionPhase.TIDY,
        "the grants to Tidemark's stand-ins",
        Sql.load(getClass(), "revoke-from-stand-ins.sql"));
    if (isFormerSource()) {
      steps.nextStage();
      dropFormerExtensions(ConversionPhase.TIDY);
      steps.add(
          ConversionPhase.TIDY,
          "removing the list of extensions",
          "DROP TABLE tidemark.sources_extensions");
    }
  }

  /** See {@code former-source.sql}. */
  private boolean isFormerSource() throws SQLException {
    return session.hasRelation("tidemark.sources_extensions");
  }

  private void dropFormerExtensions(ConversionPhase phase) {
    if (steps.hasAllDdl()) {
      List<String> lasting =
          outline.all(Statement.class).stream()
              .filter(each -> each.stage() == Stage.FOUNDATION)
              .flatMap(each -> SqlText.find(EXTENSION, each.sql()))
              .map(name -> Sql.unquoted(name.get(0)))
              .toList();
      String drop =
          Sql.template(
              getClass(),
              "drop-former-extensions.sql",
              Map.of("lasting", Sql.literal(Json.write(lasting))));
      steps.add(phase, "the removal of dropped extensions", "DO " + Sql.literal(drop));
    }
  }

  private void withdrawSchemaGrants() {
    Map<String, List<String>> lasting = new HashMap<>();
    schemas.forEach((id, name) -> lasting.put(name, readers.rolesOf(id)));
    steps.require(
        ConversionPhase.CONVERT,
        "the grants that were carried for schemas",
        "SELECT tidemark_data.withdraw_schema_grants(%s)"
            .formatted(Sql.literal(Json.write(lasting))));
  }

  private void dropFormerSchemas() {
    String drop =
        Sql.template(
            getClass(),
            "drop-former-schemas.sql",
            Map.of("lasting", Sql.literal(Json.write(List.copyOf(schemas.values())))));
    steps.add(ConversionPhase.CONVERT, "the removal of dropped schemas", "DO " + Sql.literal(drop));
  }

  /**
   * A role's setting for all databases was carried as one for this database, which would outrank
   * its next change.
   */
  private void widenRoleSettings() throws SQLException {
    for (Map.Entry<String, String> each :
        session.list(
            Sql.load(getClass(), "narrowed-settings.sql"),
            row -> Map.entry(row.getString(1), row.getString(2)))) {
      if (each.getValue().isEmpty()) {
        steps.note(
            "Here %s is set for this database, and on the source for all. To change it, use ALTER ROLE ... IN DATABASE."
                .formatted(each.getKey()));
      } else {
        steps.add(ConversionPhase.CONVERT, each.getKey(), each.getValue());
      }
    }
  }
}
