package tidemark.node.promote;

import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.promote.convert.Phase;

/**
 * A decision, with the servers that it names.
 *
 * @param copies one of each shard, in order
 */
record Chosen(Decision decision, List<Server> copies, Optional<Server> head, List<Server> retired) {
  static Chosen among(Survivors survivors, Decision decision) throws SQLException {
    List<Server> copies = new ArrayList<>();
    List<Server> retired = new ArrayList<>();
    Optional<Server> head = Optional.empty();
    for (Server server : survivors.servers()) {
      if (!decision.roles().containsKey(server.token())) {
        retired.add(server);
      } else if (server.isHead()) {
        head = Optional.of(server);
      } else {
        copies.add(server);
      }
    }
    copies.sort(Comparator.comparing(copy -> copy.shard().number()));
    Chosen chosen = new Chosen(decision, copies, head, retired);
    if (chosen.all().size() < decision.roles().size()) {
      List<Problem> problems = new ArrayList<>(survivors.absent());
      problems.add(
          new Problem(
              "a promotion at %s has begun, and needs a server that is not there now"
                  .formatted(decision.finalLsn()),
              "",
              "Run it again as it was first run, when all those servers are back."));
      throw new ProblemException(problems);
    }
    return chosen;
  }

  /** Where clients connect. */
  Server front() {
    return head.orElse(copies.get(0));
  }

  /** The head comes last, since it rests on the others. */
  List<Server> all() {
    return Stream.concat(copies.stream(), head.stream()).toList();
  }

  Report report(Basis basis, double conversionSeconds) throws SQLException {
    Map<String, Rewind.Undone> undone = new TreeMap<>();
    Set<Report.LeftOut> leftOut = new LinkedHashSet<>();
    Set<String> notes = new LinkedHashSet<>(basis.notes());
    notes.addAll(decision.notes());
    for (Server server : all()) {
      for (Rewind.Undone table :
          server.stored("undone", Rewind.Undone[].class).orElse(new Rewind.Undone[0])) {
        undone.merge(table.table(), table, Rewind.Undone::plus);
      }
      notes.addAll(List.of(server.stored("notes", String[].class).orElseThrow()));
      leftOut.addAll(
          server
              .session()
              .list(
                  "SELECT subject, failure FROM tidemark.promotion_step WHERE NOT done ORDER BY number",
                  row -> new Report.LeftOut(row.getString(1), row.getString(2))));
    }
    return new Report(
        decision.finalLsn().toString(),
        decision.micros() == 0
            ? null
            : Instant.EPOCH.plus(decision.micros(), ChronoUnit.MICROS).toString(),
        basis.gate().equals(Lsn.ZERO) ? null : basis.gate().toString(),
        !basis.planned(),
        front().session().holds("SELECT definitions_proven FROM tidemark.promotion"),
        front().uri().toString(),
        head.isEmpty() ? List.of() : uris(copies),
        uris(retired),
        List.copyOf(undone.values()),
        List.copyOf(leftOut),
        List.copyOf(notes),
        seconds(basis, conversionSeconds));
  }

  private Map<String, Double> seconds(Basis basis, double conversion) throws SQLException {
    Map<String, Double> seconds = new LinkedHashMap<>();
    seconds.put("drain", basis.seconds());
    seconds.put("conversion", conversion);
    for (Phase phase :
        List.of(Phase.UNIQUE_INDEXES, Phase.OTHER_INDEXES, Phase.FOREIGN_KEYS, Phase.REFRESH)) {
      for (Server server : all()) {
        String sum =
            server
                .session()
                .text(
                    "SELECT coalesce(sum(seconds), 0) FROM tidemark.promotion_step WHERE phase = ?",
                    phase.name());
        seconds.merge(phase.name().toLowerCase(Locale.ROOT), Double.valueOf(sum), Math::max);
      }
    }
    seconds.replaceAll((part, time) -> Math.round(time * 1000) / 1000.0);
    return seconds;
  }

  private static List<String> uris(List<Server> servers) {
    return servers.stream().map(server -> server.uri().toString()).toList();
  }
}
