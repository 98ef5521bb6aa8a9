package tidemark.core.versions.cutoff;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.SiteHold;
import tidemark.core.schema.SourceSchemaState.TrackedRelation;

/**
 * What capture tells the source, so that the source can refuse a cut-off that would lack a table.
 */
public final class OwedResyncs {
  /** A table as DDL has left it, which the source's trigger says that the replica cannot follow. */
  public record LostRows(int table, long filenode, long keyVersion) {
    public boolean isKnownTo(Catalog catalog) {
      TrackedRelation known = catalog.source().relations().get(table);
      return known != null
          && known.storage().filenode() == filenode
          && known.storage().keyVersion() == keyVersion;
    }
  }

  /** The tokens of the resyncs whose end is written into the WAL, and may not have been read. */
  private final Map<Integer, Long> ended = new HashMap<>();

  public void ending(int table, long token) {
    ended.put(table, token);
  }

  /** After a failure it is not known whether an end was written. */
  public void forgetEnds() {
    ended.clear();
  }

  /**
   * One table that a cut-off would lack. One that needs an operator and has never been replicated
   * does not count, as it does not for a site that waits.
   */
  public Optional<Integer> lacking(Catalog catalog) {
    ended.entrySet().removeIf(each -> !catalog.isResyncing(each.getKey(), each.getValue()));
    return catalog.closed().entrySet().stream()
        .filter(each -> !ended.containsKey(each.getKey()) && !isGivenUp(each.getValue()))
        .map(Map.Entry::getKey)
        .filter(id -> catalog.table(id).isPresent())
        .findFirst();
  }

  private static boolean isGivenUp(ClosureReason closure) {
    return closure.cause().needsOperator() && closure.hold() == SiteHold.NEVER;
  }
}
