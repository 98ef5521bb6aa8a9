package tidemark.core.revision;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/**
 * Consecutive revisions that a copy can make in one transaction, although they may come from many
 * transactions of the source.
 *
 * <p>A revision is left to be made alone if it changes a type, since a new enum label cannot be
 * used in the transaction that adds it; or if it closes, opens or empties a closed table, which
 * involves that table's deferred changes.
 */
public final class RevisionGroup {
  /** One revision of the group, with the catalog that it leads to. */
  public record Member(Revision revision, Lsn commit, Revision.Outcome outcome) {}

  private final List<Member> members = new ArrayList<>();
  private Catalog catalog;
  private int remainingChanges;

  /** {@code mostChanges} bounds the group's locks and duration: each changed table counts once. */
  public RevisionGroup(Catalog start, int mostChanges) {
    catalog = start;
    remainingChanges = mostChanges;
  }

  /** Adds the next revision if it can join. Once one cannot, no later one may be offered. */
  public boolean offer(Revision revision, Lsn commit) {
    if (revision instanceof Revision.Open) {
      return false;
    }
    Revision.Outcome outcome = revision.applyTo(catalog);
    Catalog after = outcome.catalog();
    remainingChanges -= outcome.emptied().size() + changedTables(catalog, after);
    if (remainingChanges < 0
        || !after.types().equals(catalog.types())
        || !after.closed().equals(catalog.closed())
        || !Collections.disjoint(outcome.emptied(), after.closed().keySet())) {
      return false;
    }
    members.add(new Member(revision, commit, outcome));
    catalog = after;
    return true;
  }

  private static int changedTables(Catalog before, Catalog after) {
    if (before.tables().equals(after.tables())) {
      return 0;
    }
    Map<Integer, Table> gone = new HashMap<>(before.tablesById());
    int changed = 0;
    for (Table table : after.tables()) {
      changed += table.equals(gone.remove(table.id())) ? 0 : 1;
    }
    return changed + gone.size();
  }

  public List<Member> members() {
    return List.copyOf(members);
  }
}
