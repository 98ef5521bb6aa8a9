package tidemark.node.role.gate.publish;

import java.util.List;
import java.util.Optional;
import tidemark.core.controller.CopyEvent;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * Remembers a copy's cut-offs in ZooKeeper. A copy that has been filled anew cannot know what it
 * has lost, and is told.
 */
final class CutoffMemory {
  /** {@code filling} changes whenever the copy is filled, restored or restarted. */
  record Remembered(String filling, List<CutoffTable.Named> cutoffs) {}

  private static final String FILLING =
      "SELECT concat_ws(' ', attempt, tidemark.incarnation(), pg_postmaster_start_time()) FROM tidemark_data.setup WHERE setup IS NOT NULL";

  private final LeaderTerm term;
  private final String copy;
  private final String path;
  private Optional<Remembered> remembered = Optional.empty();

  CutoffMemory(LeaderTerm term, String copy) {
    this.term = term;
    this.copy = copy;
    path = Znodes.ofSite(Znodes.CUTOFFS, copy);
  }

  /** Runs after each pass of the copy's collector. */
  void compare(Session session) throws Exception {
    CutoffTable table = new CutoffTable(session);
    List<CutoffTable.Named> cutoffs = table.named();
    Optional<String> filling = session.first(FILLING, row -> row.getString(1));
    if (filling.isEmpty()) {
      return;
    }
    Remembered earlier =
        remembered.isPresent()
            ? remembered.get()
            : term.zooKeeper().read(path, Remembered.class).orElse(new Remembered("", List.of()));
    if (!earlier.filling().equals(filling.get())) {
      for (CutoffTable.Named each : earlier.cutoffs()) {
        table.noteLost(each);
      }
      cutoffs = table.named();
    }
    List<CutoffTable.Named> lost = cutoffs.stream().filter(each -> !each.loss().isEmpty()).toList();
    if (term.lostCutoffs().report(copy, lost)) {
      term.controller().post(new CopyEvent.CutoffsLost(copy, lost.size()));
    }
    Remembered now = new Remembered(filling.get(), cutoffs);
    if (!now.equals(earlier) && !(cutoffs.isEmpty() && earlier.cutoffs().isEmpty())) {
      term.leadership().write(path, now);
    }
    remembered = Optional.of(now);
  }
}
