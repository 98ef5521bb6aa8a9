package tidemark.core.revision;

import java.util.List;
import java.util.Map;

/**
 * From where a DDL command saw what it describes.
 *
 * @param transaction its own
 * @param horizon it did not see this transaction, nor any later one
 * @param open the earlier ones that it did not see
 * @param homes for each relation that it looked at, the OID of its schema
 * @param schemas by OID, the names of the schemas that the command itself created or altered
 */
public record Sight(
    long transaction,
    long horizon,
    List<Long> open,
    Map<Integer, Integer> homes,
    Map<Integer, String> schemas,
    List<Integer> droppedSchemas) {

  /** Whether the command could not see what that transaction did. */
  boolean misses(long other) {
    return other != transaction && (other >= horizon || open.contains(other));
  }
}
