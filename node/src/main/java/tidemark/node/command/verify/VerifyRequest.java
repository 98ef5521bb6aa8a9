package tidemark.node.command.verify;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;

/**
 * What is to be verified, and how.
 *
 * @param tables as {@code schema.table}, or without the schema; all if there are none
 * @param copies names of copies or of sites; all if there are none
 * @param jobs how many queries run at once on each server
 * @param limit how many rows of a table are reported for each copy
 * @param timeout how long a copy that is below the LSN may make no progress
 * @param rowsOnly whether only the rows are compared, as they print, and no index or spare head
 */
public record VerifyRequest(
    List<String> tables,
    List<String> copies,
    int jobs,
    int limit,
    Duration timeout,
    boolean rowsOnly) {

  /**
   * Only a whole site can show that rows are missing, so at least one copy of every shard is
   * chosen.
   */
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

  /** A head is left out if only some copies of its site are asked for. */
  List<Site> sitesWithHeadsIn(Config config) {
    return config.sites().stream()
        .filter(site -> !site.heads().isEmpty())
        .filter(site -> copies.isEmpty() || copies.contains(site.name()))
        .toList();
  }

  /** The ids of those asked for. The name of a parent stands for itself and all its members. */
  Set<Integer> relationsIn(VerifyPass pass) {
    Map<Integer, String> known = pass.names();
    Set<Integer> ids = new HashSet<>(tables.isEmpty() ? known.keySet() : Set.of());
    for (String name : tables) {
      List<Integer> named =
          known.keySet().stream().filter(id -> names(name, known.get(id))).toList();
      if (named.isEmpty()) {
        throw new ConfigException(
            "no replicated table is named " + name,
            "",
            "Write it as schema.table, without quotes.");
      }
      ids.addAll(named);
      named.forEach(id -> ids.addAll(pass.membersOf(id)));
    }
    return ids;
  }

  private static boolean names(String given, String qualified) {
    return qualified.equals(given) || qualified.substring(qualified.indexOf('.') + 1).equals(given);
  }
}
