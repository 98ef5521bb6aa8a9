package tidemark.node.command.promote.convert;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.Set;
import java.util.TreeSet;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Relation;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.promotion.SourceNames;

/**
 * What a grant on a relation opens: its partitions and children, and the relations that its query
 * and its rules name. PostgreSQL checks none of the client's privileges on those.
 */
final class GrantReach {
  private final PromotedTables promotedTables;
  private final MutableGraph<Integer> opens = GraphBuilder.directed().allowsSelfLoops(true).build();

  GrantReach(PromotedTables promotedTables) {
    this.promotedTables = promotedTables;
    SourceNames names = new SourceNames(promotedTables.names());
    for (Relation child : promotedTables.all(Relation.class)) {
      child.parents().forEach(parent -> opens.putEdge(parent, child.owner()));
    }
    for (Statement statement : promotedTables.all(Statement.class)) {
      if (statement.stage() == Stage.CODE || statement.stage() == Stage.RULE) {
        names.in(statement.sql()).stream()
            .flatMap(name -> names.objectsNamed(name).stream())
            .filter(name -> name.kind() == Name.Namespace.RELATION)
            .forEach(name -> opens.putEdge(statement.owner(), name.owner()));
      }
    }
  }

  /** The objects whose row security, triggers and rules a grant on this one relies on. */
  Set<Integer> protectorsOf(int object) {
    Set<Integer> reached =
        opens.nodes().contains(object) ? Graphs.reachableNodes(opens, object) : Set.of(object);
    Set<Integer> protectors = new TreeSet<>(reached);
    reached.stream()
        .flatMap(promotedTables::partitionedAbove)
        .map(Relation::owner)
        .forEach(protectors::add);
    return protectors;
  }
}
