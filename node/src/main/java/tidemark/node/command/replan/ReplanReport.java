package tidemark.node.command.replan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Table;
import tidemark.node.status.TextTable;

/**
 * The old and the new plan side by side, as text or JSON.
 *
 * @param lsn the new plan applies above it; null unless the plan has been changed
 * @param tables the busiest first
 */
public record ReplanReport(
    boolean changed, String lsn, Size before, Size after, List<Move> tables) {
  private static final int SHOWN_TABLES = 20;

  /** Shares are of all rows written, from 0 to 1, if each table's keys are equally busy. */
  record Size(int channels, int buckets, double busiestChannelShare) {}

  /** A table's channels in each plan. */
  record Move(String table, double share, List<Integer> before, List<Integer> after) {}

  public static ReplanReport of(Proposal proposal) {
    double writes = Math.max(1, proposal.tables().stream().mapToDouble(Table::writes).sum());
    List<Move> moves =
        proposal.tables().stream()
            .map(
                table ->
                    new Move(
                        table.qualifiedName(),
                        table.writes() / writes,
                        proposal.old().slicesOf(table),
                        proposal.next().slicesOf(table)))
            .sorted(Comparator.comparingDouble(Move::share).reversed().thenComparing(Move::table))
            .toList();
    return new ReplanReport(
        false,
        null,
        size(proposal.old(), moves, Move::before),
        size(proposal.next(), moves, Move::after),
        moves);
  }

  private static Size size(RoutingPlan plan, List<Move> moves, Function<Move, List<Integer>> side) {
    double[] shares = new double[plan.channels()];
    for (Move move : moves) {
      List<Integer> slices = side.apply(move);
      slices.forEach(channel -> shares[channel] += move.share() / slices.size());
    }
    return new Size(plan.channels(), plan.shards(), Arrays.stream(shares).max().orElseThrow());
  }

  public ReplanReport changedAt(Lsn at) {
    return new ReplanReport(true, at.toString(), before, after, tables);
  }

  public String text() {
    TextTable sizes = new TextTable("PLAN", ">CHANNELS", ">BUCKETS", ">BUSIEST CHANNEL");
    boolean hasBuckets = before.buckets() > 1 || after.buckets() > 1;
    sizes.add(
        "old",
        before.channels(),
        hasBuckets ? before.buckets() : "",
        percent(before.busiestChannelShare()));
    sizes.add(
        "new",
        after.channels(),
        hasBuckets ? after.buckets() : "",
        percent(after.busiestChannelShare()));
    TextTable moves = new TextTable("TABLE", ">WRITES", "OLD CHANNELS", "NEW CHANNELS");
    tables.stream()
        .limit(SHOWN_TABLES)
        .forEach(
            move ->
                moves.add(
                    move.table(),
                    percent(move.share()),
                    ranges(move.before()),
                    ranges(move.after())));
    int more = tables.size() - SHOWN_TABLES;
    return String.join("\n", sizes.lines())
        + "\n\n"
        + String.join("\n", moves.lines())
        + (more > 0 ? "\nand %d quieter tables; --json lists all".formatted(more) : "");
  }

  private static String percent(double share) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * share);
  }

  /** As in "0-4,10-14,20". */
  private static String ranges(List<Integer> channels) {
    List<String> runs = new ArrayList<>();
    for (int from = 0, to = 1; from < channels.size(); to++) {
      if (to == channels.size() || channels.get(to) != channels.get(to - 1) + 1) {
        runs.add(channels.get(from) + (to - from > 1 ? "-" + channels.get(to - 1) : ""));
        from = to;
      }
    }
    return String.join(",", runs);
  }
}
