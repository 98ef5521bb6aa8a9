package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Statement;

/**
 * The replica's own functions that have the signature of one of the source's. The source's
 * definitions call that by name, and the replica's views call theirs by OID. So one that differs is
 * renamed, and both keep their meaning.
 */
final class OwnFunctions {
  private static final String REPLACES = "CREATE OR REPLACE ";

  /** The subject is spelled as in {@code definitions.sql}. */
  private static final String NAMESAKES =
      """
      SELECT subject, oid, pg_get_functiondef(oid), ('replica_' || oid || '_' || proname)::name::text, pg_has_role(proowner, 'USAGE'), proname::text
      FROM pg_proc, format('function %s.%I(%s)', pronamespace::regnamespace, proname, oidvectortypes(proargtypes)) subject
      WHERE oid >= 16384 AND prokind <> 'a' AND subject IN (SELECT unnest(?::text[]))
      """;

  private record Own(
      String subject, long id, String definition, String newName, boolean mayRename, String name) {}

  private final Map<String, Own> bySubject = new HashMap<>();
  private final Long[] renamed;

  OwnFunctions(Session session, PromotedTables promotedTables) throws SQLException {
    String[] subjects =
        promotedTables.all(Statement.class).stream()
            .filter(statement -> statement.sql().startsWith(REPLACES))
            .map(Statement::subject)
            .toArray(String[]::new);
    session
        .list(
            NAMESAKES,
            row ->
                new Own(
                    row.getString(1),
                    row.getLong(2),
                    row.getString(3),
                    row.getString(4),
                    row.getBoolean(5),
                    row.getString(6)),
            (Object) subjects)
        .forEach(own -> bySubject.put(own.subject(), own));
    renamed =
        promotedTables.all(Statement.class).stream()
            .filter(this::displaces)
            .map(statement -> bySubject.get(statement.subject()).id())
            .toArray(Long[]::new);
  }

  /** The OIDs of those that will make way. */
  Long[] renamed() {
    return renamed;
  }

  private boolean displaces(Statement statement) {
    Own own = bySubject.get(statement.subject());
    return own != null
        && statement.sql().startsWith(REPLACES)
        && !statement.sql().startsWith(own.definition());
  }

  /** What has to come before the statement, in its transaction. */
  String makeWay(Statement statement, ConversionSteps steps) {
    if (!displaces(statement)) {
      return "";
    }
    Own own = bySubject.get(statement.subject());
    if (own.mayRename()) {
      steps.note(
          "The replica's own %s differs from the source's. It is renamed to %s when that one is made."
              .formatted(own.subject(), own.newName()));
    } else {
      steps.awaitFunction(statement.owner());
    }
    return "SELECT tidemark.run(format('ALTER ROUTINE %%s RENAME TO %%I', oid::regprocedure, %s)) FROM pg_proc WHERE oid = %d AND proname = %s;\n"
        .formatted(Sql.literal(own.newName()), own.id(), Sql.literal(own.name()));
  }
}
