package tidemark.core.revision;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.schema.Naming;

/**
 * Checks the names that one DDL command reports against the renames that were committed before it,
 * which it may not have seen.
 */
final class Names {
  /** So many are enough: a command that did not see an older rename did not see these either. */
  private static final int RENAMERS_KEPT = 16;

  private final Naming before;
  private final Sight sight;
  private final Map<Integer, String> schemas;

  Names(Naming before, Sight sight) {
    this.before = before;
    this.sight = sight;
    schemas = new TreeMap<>(before.schemas());
    schemas.putAll(sight.schemas());
    sight.droppedSchemas().forEach(schemas::remove);
  }

  /** Whether the command missed a rename, so that nothing it says of types can be trusted. */
  boolean areOutdated() {
    return before.renamers().stream().anyMatch(sight::misses);
  }

  /** The schemas that the command has renamed: the new name for each old one. */
  Map<String, String> renamedSchemas() {
    Map<String, String> renamed = new HashMap<>();
    sight
        .schemas()
        .forEach((id, name) -> renamed.put(before.schemas().getOrDefault(id, name), name));
    renamed.entrySet().removeIf(each -> each.getKey().equals(each.getValue()));
    return renamed;
  }

  /** What the relation's schema is called by now. */
  String schemaOf(int relation, String described) {
    return Optional.ofNullable(sight.homes().get(relation))
        .filter(home -> areOutdated())
        .map(schemas::get)
        .orElse(described);
  }

  Naming after(boolean alteredTypes) {
    List<Long> renamers = new ArrayList<>(before.renamers());
    if ((alteredTypes || !renamedSchemas().isEmpty()) && !renamers.contains(sight.transaction())) {
      renamers.add(sight.transaction());
    }
    int forgotten = Math.max(0, renamers.size() - RENAMERS_KEPT);
    return new Naming(schemas, List.copyOf(renamers.subList(forgotten, renamers.size())));
  }
}
