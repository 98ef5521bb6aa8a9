package tidemark.core.quarantine;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.log.Moment;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Closure;

/**
 * A table or parent that one server could not follow.
 *
 * @param since the first commit whose changes the server may lack, and when it noticed. Below that
 *     LSN the relation is still whole.
 * @param error what the server said
 */
public record QuarantinedRelation(int id, Moment since, StorageForm form, String error) {
  /** The catalog as the server's readers find it: with these relations closed too. */
  public static Catalog closeIn(Catalog catalog, Collection<QuarantinedRelation> quarantined) {
    Map<Integer, Closure> closures = new TreeMap<>();
    for (QuarantinedRelation each : quarantined) {
      closures.putIfAbsent(
          each.id, Closure.of(Closure.Cause.REPLICA_FAILED, each.error).withSince(each.since));
    }
    return catalog.closing(closures);
  }
}
