package tidemark.core.schema;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the built-in types inside domains, composites, arrays and ranges, at any depth. */
public final class NestedTypes {
  private final Map<Integer, Set<Integer>> builtIns = new HashMap<>();

  /** Each of the types must come after those that it is built from, as in a {@link Catalog}. */
  public NestedTypes(Collection<UserType> types) {
    for (UserType type : types) {
      Set<Integer> inside = new HashSet<>(type.builtInParts());
      type.parts().forEach(part -> inside.addAll(builtInsOf(part)));
      builtIns.put(type.id(), inside);
    }
  }

  /** For a built-in type, that is the type itself. */
  public Set<Integer> builtInsOf(int type) {
    return TypeOid.isBuiltIn(type) ? Set.of(type) : builtIns.getOrDefault(type, Set.of());
  }
}
