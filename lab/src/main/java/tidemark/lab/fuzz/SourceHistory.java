package tidemark.lab.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.lab.fuzz.FindingException.Kind;
import tidemark.lab.fuzz.SourceState.Promise;
import tidemark.lab.fuzz.SourceState.SourceTable;

/** The source's state after each commit of a round, by which reads of the replica are verified. */
final class SourceHistory {
  private final List<SourceState> states = new ArrayList<>();
  private final FuzzCounts counts;
  private boolean latestIsPending;

  SourceHistory(FuzzCounts counts) {
    this.counts = counts;
    states.add(new SourceState(0, Lsn.ZERO, Lsn.ZERO, Map.of()));
  }

  void add(SourceState state) {
    states.add(state);
  }

  void replaceLatestTables(Map<String, SourceTable> tables) {
    SourceState old = latest();
    states.set(states.size() - 1, new SourceState(old.line(), old.before(), old.after(), tables));
  }

  /** From now on, the latest state may begin at any LSN after its {@code before}. */
  void latestBeginsAtAnUnknownLsn() {
    latestIsPending = true;
  }

  void latestHasBegunBy(Lsn lsn) {
    SourceState old = latest();
    states.set(
        states.size() - 1,
        new SourceState(old.line(), old.before(), old.after().max(lsn), old.tables()));
    latestIsPending = false;
  }

  SourceState latest() {
    return states.get(states.size() - 1);
  }

  /**
   * Fails unless the whole read equals one state that the source may have had at its LSN. There are
   * two only if the LSN lies in the few bytes of WAL that were written while a commit ran, or while
   * new patterns took effect. Every commit that began before the read ended must have been added.
   */
  void check(ReplicaRead read) {
    List<FindingException> differences = new ArrayList<>();
    for (int i = states.size() - 1; i >= 0; i--) {
      SourceState state = states.get(i);
      if (state.before().covers(read.lsn())) {
        continue;
      }
      Optional<FindingException> difference = difference(read, i);
      if (difference.isEmpty()) {
        count(read, state);
        return;
      }
      differences.add(0, difference.get());
      if (read.lsn().covers(state.after()) && !(latestIsPending && i == states.size() - 1)) {
        break;
      }
    }
    throw new FindingException(
        differences.get(0).kind(),
        differences.stream()
            .map(FindingException::getMessage)
            .collect(Collectors.joining("\nNor is it the next state: ")));
  }

  /** Whether the read has just the tables of the latest state, each closed or with its rows. */
  boolean agreesWith(ReplicaRead read) {
    return difference(read, states.size() - 1).isEmpty()
        && latest().tables().keySet().containsAll(read.refused());
  }

  private Optional<FindingException> difference(ReplicaRead read, int index) {
    SourceState state = states.get(index);
    String where =
        " at %s, after the commit in line %d (%s)"
            .formatted(
                read.lsn(),
                state.line(),
                read.complete()
                    ? "in a snapshot that ended at " + read.lsnAfterwards()
                    : "in one statement");
    for (Map.Entry<String, TableContent> answer : read.answers().entrySet()) {
      String name = answer.getKey();
      SourceTable table = state.tables().get(name);
      if (table == null) {
        return finding(Kind.EXTRA_TABLE, name + " answers, but the source lacks it" + where);
      }
      TableContent expected = table.content().orElse(answer.getValue());
      if (!expected.equals(answer.getValue())) {
        String how = expected.differenceFrom(answer.getValue());
        return finding(Kind.WRONG_ANSWER, name + " differs" + where + ": " + how);
      }
    }
    for (Map.Entry<String, SourceTable> table : state.tables().entrySet()) {
      String name = table.getKey();
      if ((read.complete() || read.errors().containsKey(name))
          && table.getValue().promise() != Promise.MAY_BE_MISSING
          && !read.answers().containsKey(name)
          && !read.refused().contains(name)
          && !goneBy(read.lsnAfterwards(), name, index)) {
        String how = read.errors().getOrDefault(name, "the table is not in pg_class");
        return finding(
            Kind.MISSING_TABLE, name + " is unknown on the replica" + where + ": " + how);
      }
    }
    return Optional.empty();
  }

  /** PostgreSQL looks names up outside the snapshot, so one that has gone since is gone for it. */
  private boolean goneBy(Lsn lsn, String name, int index) {
    long oid = states.get(index).tables().get(name).oid();
    return states.subList(index + 1, states.size()).stream()
        .filter(later -> !later.before().covers(lsn))
        .map(later -> later.tables().get(name))
        .anyMatch(
            table ->
                table == null || table.oid() != oid || table.promise() == Promise.MAY_BE_MISSING);
  }

  private static Optional<FindingException> finding(Kind kind, String detail) {
    return Optional.of(new FindingException(kind, detail));
  }

  private void count(ReplicaRead read, SourceState state) {
    for (String name : read.answers().keySet()) {
      boolean known = state.tables().get(name).content().isPresent();
      counts.add(known ? FuzzCounts.Count.READS_COMPARED : FuzzCounts.Count.READS_NOT_COMPARED, 1);
    }
    counts.add(FuzzCounts.Count.READS_REFUSED, read.refused().size());
  }

  /** The tables that refused a read of the latest state, other than those that may stay closed. */
  List<String> wronglyClosed(ReplicaRead read) {
    Map<String, SourceTable> tables = latest().tables();
    return read.refused().stream()
        .filter(
            name -> !tables.containsKey(name) || tables.get(name).promise() == Promise.MUST_OPEN)
        .sorted()
        .toList();
  }
}
