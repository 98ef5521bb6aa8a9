package tidemark.node.io.replica.versions.collect;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.core.versions.cutoff.Cutoff;
import tidemark.core.versions.cutoff.CutoffPolicy;
import tidemark.core.versions.cutoff.KeptLsns;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.SchemaAtLsn;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.KeptVersions;

/** The collector's part in a copy's cut-offs: it says what to leave, and measures that. */
public final class CutoffKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(CutoffKeeper.class);

  /** Finds the LSNs that the site's readers have pinned. It is empty if that is not known. */
  @FunctionalInterface
  public interface Pins {
    Optional<Set<Lsn>> held(Session copy) throws SQLException;
  }

  /** The versions of one table that are needed at an LSN, and at no later one. */
  private record Share(Lsn lsn, long rows, long bytes) {}

  private final Session session;
  private final CutoffTable table;
  private final CutoffPolicy policy;
  private final Pins pins;
  private final LargeUndo largeUndo;

  /** By the name of the undo table. */
  private final Map<String, List<Share>> shares = new HashMap<>();

  private List<Cutoff> cutoffs = List.of();
  private KeptLsns kept = KeptLsns.NONE;
  private Lsn lastHorizon = Lsn.ZERO;

  public CutoffKeeper(Session session, CutoffPolicy policy, Pins pins) {
    this.session = session;
    this.policy = policy;
    this.pins = pins;
    table = new CutoffTable(session);
    largeUndo = new LargeUndo(session);
  }

  /**
   * Begins a pass that is to collect up to {@code horizon}, and returns how far it may. It stays
   * back once for a new pin, which may be the first of the two locks of {@code pin()}.
   */
  public Lsn admit(Lsn horizon) throws SQLException {
    Lsn earlier = lastHorizon.min(horizon);
    if (!horizon.equals(lastHorizon)) {
      session.call("SELECT setval('tidemark_data.collector_horizon', ?)", horizon.bits());
    }
    CutoffPolicy.Decision decision = policy.decide(table.all(), pins.held(session), horizon);
    try {
      table.record(decision);
      SchemaAtLsn.storeUpTo(session, horizon);
      new KeptStorage(session).tend(policy.roomBeside(cutoffs));
    } catch (SQLException e) {
      if (!Database.isLockWait(e)) {
        throw e;
      }
      return earlier;
    }
    decision.lost().forEach(CutoffKeeper::report);
    lastHorizon = horizon;
    return decision.newPins().isEmpty() ? horizon : earlier;
  }

  private static void report(Cutoff cutoff, Cutoff.Loss loss) {
    if (loss == Cutoff.Loss.OVER_CAP) {
      LOG.warn(
          "gave up the cut-off {}: the cut-offs and pins take more than apply.cutoff-cap, or are too many",
          cutoff.name());
    }
  }

  /**
   * Call this after raising the copy's floor, below which no one adds a cut-off. Returns whether
   * versions that were kept may now be removed.
   */
  public boolean refresh() throws SQLException {
    KeptLsns earlier = kept;
    cutoffs = table.all();
    kept = KeptLsns.of(cutoffs);
    shares.replaceAll(
        (undo, all) -> all.stream().filter(each -> kept.lsns().contains(each.lsn())).toList());
    return kept.lackSomeOf(earlier);
  }

  public KeptLsns kept() {
    return kept;
  }

  /** How many rows of an undo table were last found to be kept. */
  public long keptRows(String undo) {
    return shares.getOrDefault(undo, List.of()).stream().mapToLong(Share::rows).sum();
  }

  /** Call this when a table has been collected up to {@code bound}. */
  public void measure(Table source, Lsn bound) throws SQLException {
    TableLayout layout = new TableLayout(source);
    if (kept.isEmpty()) {
      forget(layout.name("undo"));
      return;
    }
    KeptVersions versions = new KeptVersions(source, kept);
    String size =
        source.columns().stream()
            .map(each -> "coalesce(pg_column_size(%s), 0)".formatted(Sql.name(each.name())))
            .reduce("0::int8", "%s + %s"::formatted);
    String query =
        Sql.template(
            CutoffKeeper.class,
            "shares.sql",
            Map.of(
                "undo", layout.undo(),
                "last_needed", versions.lsnsBeforeEnd(),
                "has_ended", versions.endedBy(bound),
                "size", size));
    shares.put(
        layout.name("undo"),
        session.list(
            query,
            row -> new Share(kept.lsns().get(row.getInt(1) - 1), row.getLong(2), row.getLong(3))));
    boolean lasts = cutoffs.stream().anyMatch(each -> !each.isPin() && !each.isLost());
    largeUndo.tend(layout, keptRows(layout.name("undo")), lasts);
  }

  /** For an undo table that is gone. */
  public void forget(String undo) {
    shares.remove(undo);
  }

  /** Ends a pass. Of several cut-offs at one LSN, the one that lasts longest gets the size. */
  public void endPass() throws SQLException {
    Map<Lsn, Long> bytes = new HashMap<>();
    shares.values().forEach(all -> all.forEach(it -> bytes.merge(it.lsn(), it.bytes(), Long::sum)));
    for (Cutoff each : cutoffs) {
      long own = each.isLost() ? 0 : Optional.ofNullable(bytes.remove(each.lsn())).orElse(0L);
      if (own != each.bytes()) {
        table.setBytes(each, own);
      }
    }
    if (kept.isEmpty()) {
      largeUndo.dropIndexes();
    }
  }
}
