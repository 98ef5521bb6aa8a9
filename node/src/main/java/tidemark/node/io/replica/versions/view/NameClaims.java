package tidemark.node.io.replica.versions.view;

import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Sql;

/** Statements that take a table's name from the replica's users; see {@code names.sql}. */
final class NameClaims {
  /** Between the steps of a change, one of these may have a table's name. They keep it. */
  private final Set<String> types;

  NameClaims(Catalog catalog) {
    types = catalog.types().stream().map(type -> unquoted(type.name())).collect(Collectors.toSet());
  }

  String displace(String name) {
    return "SELECT tidemark_data.displace" + arguments(name);
  }

  /** Fails if the name stays taken, or a user's view would be replaced and keep its grants. */
  String claim(String name) {
    return "SELECT tidemark_data.claim_name" + arguments(name);
  }

  private String arguments(String name) {
    return "(%s, %s)".formatted(Sql.literal(name), !types.contains(unquoted(name)));
  }

  private static String unquoted(String name) {
    return name.replace("\"", "");
  }
}
