package tidemark.node.io.replica.follow;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.replica.ddl.LockBudget;

/** What a promotion needs to know of the objects and grants that have been carried to a server. */
public record CarriedObjects(Session server) {
  private record Routine(int owner, String name, String arguments, String sql) {}

  /**
   * Takes them away, since they rest on the tables' views, and are those of the published LSN. The
   * tables' views then give 40001 to the roles that policies or grants on columns limit.
   */
  public void withdraw() throws SQLException {
    server.execute(
        "UPDATE tidemark_data.followed SET limits = limits || jsonb_build_object('pending', true)"
            + " WHERE kind = 'TABLE' AND limits IS NOT NULL");
    int most = LockBudget.placeholders(server);
    boolean isFinished = false;
    while (!isFinished) {
      isFinished = server.queryBoolean("SELECT tidemark_data.withdraw_all(?)", most);
    }
  }

  /** The statements that have made the types which are still here, by the source's OIDs. */
  public Map<Integer, String> types() throws SQLException {
    Map<Integer, String> types = new HashMap<>();
    if (!isUpgraded()) {
      return types;
    }
    server.list(
        "SELECT object, wanted ->> 'sql' FROM tidemark_data.followed f WHERE kind = 'TYPE' AND type"
            + " = to_regtype(wanted ->> 'name') AND made = tidemark_data.digest_of(f)",
        row -> types.put(row.getInt(1), row.getString(2)));
    return types;
  }

  /**
   * The views and routines that are here, by the source's OIDs. Each is true if it has the source's
   * own text, and false if that has been adapted to a replica, or has a guard in it.
   */
  public Map<Integer, Boolean> viewsAndRoutines() throws SQLException {
    Map<Integer, Boolean> found = new HashMap<>();
    server.list(
        Sql.load(CarriedObjects.class, "own-texts.sql"),
        row -> found.put(row.getInt(1), row.getBoolean(2)));
    return found;
  }

  /** A query for their OIDs here. A server that is yet to be upgraded has none. */
  public String oids() throws SQLException {
    return server.hasRelation("tidemark_data.followed")
        ? "SELECT coalesce(relation::oid, routine::oid, type::oid, 0) FROM tidemark_data.followed"
        : "SELECT 0::oid";
  }

  /**
   * For those that have been withdrawn, and are made again under one of these names: statements
   * that give them the replica's own grants, and lead users' views to them.
   */
  public List<Statement> handOver(List<Name> names) throws SQLException {
    return server.list(
        Sql.load(CarriedObjects.class, "hand-over.sql"),
        row ->
            new Statement(
                Stage.valueOf(row.getString(1)),
                row.getInt(2),
                0,
                row.getString(3),
                row.getString(4)),
        Json.write(names));
  }

  /**
   * The same for the routines that users' objects call: statements that have them call the
   * source's, or refuse if the source has dropped those.
   */
  public List<Statement> leadFormerRoutines(List<Name> names, List<Statement> statements)
      throws SQLException {
    if (!isUpgraded()) {
      return List.of();
    }
    Map<Integer, String> creations = new HashMap<>();
    statements.forEach(each -> creations.put(each.creates(), each.sql()));
    List<Routine> routines =
        names.stream()
            .filter(name -> name.kind() == Name.Namespace.ROUTINE)
            .map(
                it -> new Routine(it.owner(), it.name(), it.arguments(), creations.get(it.owner())))
            .toList();
    return server.list(
        Sql.load(CarriedObjects.class, "hand-over-routines.sql"),
        row -> new Statement(Stage.COMMENT, row.getInt(1), 0, row.getString(2), row.getString(3)),
        Json.write(routines));
  }

  /** A server that an older release has fenced is not. */
  private boolean isUpgraded() throws SQLException {
    return server.queryBoolean(
        "SELECT to_regproc('tidemark_data.lead_former_routines') IS NOT NULL");
  }
}
