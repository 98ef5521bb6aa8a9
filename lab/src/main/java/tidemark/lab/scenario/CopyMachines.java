package tidemark.lab.scenario;

import java.util.List;
import java.util.function.Predicate;
import tidemark.core.log.Lsn;
import tidemark.node.status.Status;

/** The copies of one shard, as the status describes them. */
record CopyMachines(ScenarioRun run, int shard) implements RoleMachines {
  @Override
  public List<Machine> machines() {
    return run.servers().site().copiesOf(shard).stream().map(Machine::of).toList();
  }

  @Override
  public boolean isAtWork(Machine copy) {
    return statusSays(copy, Status.Copy::read);
  }

  /** "Following" alone might be old news, so it must also pass the present end of the WAL. */
  @Override
  public void awaitReady(Machine copy) {
    Lsn end = run.source().end();
    run.await(
        copy.name() + " to follow beyond " + end,
        () ->
            statusSays(
                copy,
                status ->
                    status.state().equals("following")
                        && status.consistentLsn() != null
                        && Lsn.parse(status.consistentLsn()).covers(end)));
  }

  void awaitGivenUp(Machine copy) {
    run.await(
        copy.name() + " to be given up",
        () -> statusSays(copy, status -> status.state().equals("given up")));
  }

  /** From the gates' logs, since a small copy is built between two looks at the status. */
  long timesBuilt(Machine copy) {
    return run.servers().cluster().nodesWith("gate").stream()
        .flatMap(gate -> gate.log().lines())
        .filter(line -> line.endsWith("copy " + copy.name() + " is built"))
        .count();
  }

  private boolean statusSays(Machine copy, Predicate<Status.Copy> claim) {
    return run.servers().status().stream()
        .flatMap(status -> status.copies().stream())
        .filter(each -> each.name().equals(copy.name()))
        .anyMatch(claim);
  }
}
