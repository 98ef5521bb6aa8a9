package tidemark.node.verify;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.config.Copy;

/**
 * What is to be verified, and how.
 *
 * @param tables as {@code schema.table}, or without the schema; all if there are none
 * @param copies names of copies or of sites; all if there are none
 * @param jobs how many queries run at once on each server
 * @param limit how many rows of a table are named for each copy
 * @param patience how long a copy may stand still short of the LSN
 */
public record Request(
    List<String> tables, List<String> copies, int jobs, int limit, Duration patience) {

  /** Rows can only be told missing from a whole site, so every shard gets at least one copy. */
  List<Copy> copiesIn(Config config) {
    List<Copy> chosen = new ArrayList<>(copies.isEmpty() ? config.copies() : List.of());
    for (String name : copies) {
      List<Copy> named =
          config.copies().stream()
              .filter(copy -> copy.name().equals(name) || copy.site().equals(name))
              .toList();
      if (named.isEmpty()) {
        throw new ConfigException(
            "there is no copy or site named " + name,
            "The copies are " + config.copies().stream().map(Copy::name).toList() + ".",
            "");
      }
      chosen.addAll(named);
    }
    for (Copy copy : config.copies()) {
      List<Copy> ofSite = chosen.stream().filter(c -> c.site().equals(copy.site())).toList();
      if (!ofSite.isEmpty() && ofSite.stream().noneMatch(c -> c.shard().equals(copy.shard()))) {
        chosen.add(copy);
      }
    }
    return config.copies().stream().filter(chosen::contains).toList();
  }

  /** The tables' ids. The name of a parent stands for all its members. */
  Set<Integer> tablesIn(Catalog catalog) {
    Set<Integer> ids = new HashSet<>();
    if (tables.isEmpty()) {
      ids.addAll(all(catalog));
    }
    for (String name : tables) {
      List<Integer> named = new ArrayList<>();
      for (Table table : catalog.tables()) {
        named.addAll(names(name, table.schema(), table.name()) ? List.of(table.id()) : List.of());
      }
      for (Parent parent : catalog.parents()) {
        named.addAll(names(name, parent.schema(), parent.name()) ? parent.members() : List.of());
      }
      if (named.isEmpty()) {
        throw new ConfigException(
            "no replicated table is named " + name,
            "",
            "Write it as schema.table, without quotes.");
      }
      ids.addAll(named);
    }
    return ids;
  }

  /** In the order of their names. A table that cannot be replicated as it is has only its id. */
  static List<Integer> all(Catalog catalog) {
    return Stream.concat(
            catalog.tables().stream()
                .sorted(Comparator.comparing(Table::qualifiedName))
                .map(Table::id),
            catalog.closed().keySet().stream())
        .distinct()
        .toList();
  }

  private static boolean names(String given, String schema, String table) {
    return given.equals(table) || given.equals(schema + "." + table);
  }
}
