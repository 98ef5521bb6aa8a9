package tidemark.core.versions.cutoff;

import java.util.List;
import java.util.Optional;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;

/**
 * What a copy does when a commit takes or drops a name. Only a drop ends a state: of two commits
 * that want one name, the other is kept under its {@linkplain Cutoff#displacedName displaced name}.
 *
 * @param ended those that lose the name at the commit
 * @param displaced those of them that stay readable
 * @param name what the commit is recorded as; empty for a drop
 */
public record Naming(List<Cutoff> ended, List<Cutoff> displaced, Optional<String> name) {
  public static Naming of(List<Cutoff> stored, SchemaChange.Cutoff change, Lsn commit) {
    List<Cutoff> holders =
        stored.stream()
            .filter(each -> each.name().equals(change.name()) && !commit.covers(each.ended()))
            .toList();
    if (change.drops()) {
      return new Naming(holders, List.of(), Optional.empty());
    }
    List<Cutoff> readable =
        holders.stream()
            .filter(each -> !each.isLost() && !each.isExpired() && !each.lsn().covers(commit))
            .toList();
    return change.movesNoName() && !readable.isEmpty()
        ? new Naming(List.of(), List.of(), Optional.of(Cutoff.displacedName(change.name(), commit)))
        : new Naming(holders, readable, Optional.of(change.name()));
  }
}
