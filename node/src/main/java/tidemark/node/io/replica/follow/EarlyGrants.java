package tidemark.node.io.replica.follow;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.TransactionSnapshot;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.definitions.DefinitionReplay;
import tidemark.node.io.definitions.DefinitionStore;
import tidemark.node.io.replica.follow.WantedObject.Kind;

/**
 * Statements that tell a server who may read the tables of an LSN that it has yet to publish. Those
 * roles then get 40001 meanwhile, and not 42501; see {@code early-grants.sql}.
 */
public final class EarlyGrants {
  private record Expected(int object, Kind kind, String name, List<WantedObject.Grant> grants) {}

  private EarlyGrants() {}

  /** For a server that is about to be filled from the source. */
  public static String of(DefinitionReading reading, Lsn lsn) {
    return of(new DefinitionReplay(reading), lsn);
  }

  /** For a new head, or a server that is about to be filled from a peer. */
  public static String of(DefinitionStore store, Lsn lsn) throws SQLException {
    Optional<DefinitionReplay> replay =
        store.readingFor(lsn).map(DefinitionReplay::new).filter(it -> !it.isOfFormat5());
    if (replay.isEmpty()) {
      return "";
    }
    store.replay(replay.get(), Lsn.ZERO, lsn);
    return of(replay.get(), lsn);
  }

  /** For the objects of one command. */
  public static String of(SchemaChange.Redefined report, Lsn commit) {
    DefinitionReplay replay = fromNothing();
    replay.apply(commit, report);
    return of(replay, commit);
  }

  /** For the objects of the commits between these LSNs. */
  static String of(DefinitionStore store, Lsn above, Lsn upTo) throws SQLException {
    DefinitionReplay replay = fromNothing();
    store.replay(replay, above, upTo);
    return of(replay, upTo);
  }

  private static DefinitionReplay fromNothing() {
    return new DefinitionReplay(
        new DefinitionReading(Lsn.ZERO, Lsn.ZERO, 0, "{}", TransactionSnapshot.NONE));
  }

  private static String of(DefinitionReplay replay, Lsn lsn) {
    List<Expected> objects =
        replay.takeChanged().stream()
            .flatMap(
                owner ->
                    ObjectDefinition.wantedOf(
                        replay.namesAndStatementsOf(owner, Set.of()), replay.isUnprinted(owner))
                        .stream())
            .filter(it -> it.kind() == Kind.TABLE || it.kind() == Kind.SCHEMA)
            .map(it -> new Expected(it.object(), it.kind(), it.name(), it.grants()))
            .toList();
    return objects.isEmpty()
        ? ""
        : "SELECT tidemark_data.expect(%s, %d)"
            .formatted(Sql.literal(Json.write(objects)), lsn.bits());
  }
}
