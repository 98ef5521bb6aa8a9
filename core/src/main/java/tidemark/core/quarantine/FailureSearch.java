package tidemark.core.quarantine;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.UserType;

/**
 * Finds the types and relations that keep a server from following a catalog. It reads no error and
 * knows no statement: it starts without all that is about to change, and adds that back in groups,
 * halving each group that fails.
 */
public final class FailureSearch<E extends Exception> {
  /**
   * After so many trials a failing group is reduced as a whole, since all other tables wait for the
   * search. Those that were not at fault are found by a later search, and resynced.
   */
  private static final int MAX_TRIALS = 64;

  /** Tries a catalog on the server, undoes it, and returns the error if there was one. */
  @FunctionalInterface
  public interface Trial<E extends Exception> {
    Optional<String> error(ReducedCatalog target) throws E;
  }

  private final Trial<E> trial;
  private final Set<Integer> pendingTypes = new HashSet<>();
  private final Set<Integer> pendingRelations = new HashSet<>();
  private ReducedCatalog result;
  private int trials;

  public FailureSearch(ReducedCatalog wanted, Trial<E> trial) {
    this.trial = trial;
    result = wanted.withAllTypes();
  }

  /**
   * Returns a catalog that passed its trial; none if even doing without all suspects fails.
   *
   * @param before what the server holds now
   * @param suspects the relations whose storage or views are about to change
   */
  public Optional<ReducedCatalog> run(Catalog before, Set<Integer> suspects) throws E {
    Set<Integer> broken = before.typesBrokenIn(result.source());
    Set<UserType> known = Set.copyOf(before.types());
    List<Integer> types =
        result.source().types().stream()
            .filter(type -> !known.contains(type) || broken.contains(type.id()))
            .map(UserType::id)
            .toList();
    List<Integer> relations =
        ReducedCatalog.relations(result.source()).stream().filter(suspects::contains).toList();
    pendingTypes.addAll(types);
    pendingRelations.addAll(relations);
    if (attempt().isPresent()) {
      return Optional.empty();
    }
    admitTypes(types);
    admitRelations(relations);
    return Optional.of(result);
  }

  private void admitTypes(List<Integer> group) throws E {
    group.forEach(pendingTypes::remove);
    Optional<String> error = group.isEmpty() ? Optional.empty() : attempt();
    if (error.isPresent() && shouldSplit(group)) {
      pendingTypes.addAll(group);
      admitTypes(group.subList(0, group.size() / 2));
      admitTypes(group.subList(group.size() / 2, group.size()));
    } else if (error.isPresent()) {
      result = result.withoutTypes(group, error.get());
    }
  }

  private void admitRelations(List<Integer> group) throws E {
    group.forEach(pendingRelations::remove);
    Optional<String> error = group.isEmpty() ? Optional.empty() : attempt();
    if (error.isPresent() && shouldSplit(group)) {
      pendingRelations.addAll(group);
      admitRelations(group.subList(0, group.size() / 2));
      admitRelations(group.subList(group.size() / 2, group.size()));
      return;
    }
    // The last form is ABSENT, which has passed already.
    for (int step = 1; error.isPresent() && step < StorageForm.values().length; step++) {
      result = result.reducing(group, error.get());
      error = attempt();
    }
  }

  private boolean shouldSplit(List<Integer> group) {
    return group.size() > 1 && trials < MAX_TRIALS;
  }

  private Optional<String> attempt() throws E {
    trials++;
    return trial.error(result.withoutTypes(pendingTypes, "").withoutRelations(pendingRelations));
  }
}
