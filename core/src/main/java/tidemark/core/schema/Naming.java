package tidemark.core.schema;

import java.util.List;
import java.util.Map;

/**
 * Schemas and types are renamed without a lock on the tables that use them, so a transaction that
 * overlaps may describe a table in words that are out of date. This is what it takes to notice.
 *
 * @param schemas the name of each schema, by its OID
 * @param renamers the last few transactions that renamed a schema or may have changed a type's
 *     meaning, oldest first
 */
public record Naming(Map<Integer, String> schemas, List<Long> renamers) {
  public static final Naming UNKNOWN = new Naming(Map.of(), List.of());
}
