package tidemark.node.promote.convert;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.postgres.Session;
import tidemark.node.promote.convert.Definitions.Item;

/**
 * The reports of the source's definitions up to some LSN, in the order of their commits.
 *
 * <p>The newest is usually all that is needed. But a report is made inside its transaction, and
 * cannot see what another one has changed and commits first. So each counts only for how it differs
 * from what it could see.
 */
public final class DefinitionHistory {
  private static final int LONGEST_OVERLAP = 100;

  /** {@code snapshot} is a {@code pg_snapshot}: {@code xmin:xmax:running,...}. */
  private record Header(String lsn, long transaction, String snapshot, boolean whole) {
    boolean sees(Header earlier) {
      String[] parts = snapshot.split(":", -1);
      return earlier.transaction < Long.parseLong(parts[1])
          && !List.of(parts[2].split(",", -1)).contains(Long.toString(earlier.transaction));
    }
  }

  /** Nothing is said of the owners that were {@code busy}. */
  private record Body(
      List<Integer> busy,
      List<Definitions.Relation> relations,
      List<Definitions.Index> indexes,
      List<Definitions.Constraint> constraints,
      List<Definitions.Sequence> sequences,
      List<Definitions.Statement> statements) {
    List<Item> items() {
      return Stream.<List<? extends Item>>of(relations, indexes, constraints, sequences, statements)
          .<Item>flatMap(Collection::stream)
          .toList();
    }
  }

  private record Change(Header header, Set<Item> removed, Set<Item> added) {}

  private final Session session;
  private final Lsn lsn;

  public DefinitionHistory(Session session, Lsn lsn) {
    this.session = session;
    this.lsn = lsn;
  }

  public static Definitions parse(String body) {
    return new Definitions(Json.read(body, Body.class).items());
  }

  public Definitions definitions() throws SQLException {
    List<Header> headers = headers();
    List<Change> changes = new ArrayList<>();
    for (Header header : headers.subList(start(headers), headers.size())) {
      Body body =
          Json.read(
              session.text(
                  "SELECT body FROM tidemark.definitions WHERE lsn = ?::pg_lsn", header.lsn()),
              Body.class);
      Set<Item> removed = sum(changes.stream().filter(c -> header.sees(c.header())).toList());
      Set<Item> added = new LinkedHashSet<>(body.items());
      added.removeIf(removed::remove);
      removed.removeIf(item -> body.busy().contains(item.owner()));
      changes.add(new Change(header, removed, added));
    }
    return new Definitions(List.copyOf(sum(changes)));
  }

  /** False if the last schema change came without a report, which was to follow shortly. */
  public boolean isUpToDate() throws SQLException {
    return !session.holds(
        "SELECT body = '' FROM tidemark.definitions WHERE lsn <= ?::pg_lsn ORDER BY lsn DESC LIMIT 1",
        lsn.toString());
  }

  private List<Header> headers() throws SQLException {
    List<Header> headers =
        session.list(
            """
            SELECT lsn::text, transaction, snapshot, json_array_length(busy) = 0
            FROM (SELECT * FROM tidemark.definitions WHERE lsn <= ?::pg_lsn AND body <> '' ORDER BY lsn DESC LIMIT ?) newest,
                 json_to_record(body::json) header(transaction int8, snapshot text, busy json)
            ORDER BY newest.lsn DESC
            """,
            row ->
                new Header(row.getString(1), row.getLong(2), row.getString(3), row.getBoolean(4)),
            lsn.toString(),
            LONGEST_OVERLAP);
    Collections.reverse(headers);
    return headers;
  }

  /** The last report that is whole and overlaps with no other. */
  private static int start(List<Header> headers) {
    return IntStream.range(0, headers.size())
        .filter(
            i -> {
              Header header = headers.get(i);
              return header.whole()
                  && headers.subList(0, i).stream().allMatch(header::sees)
                  && headers.stream().skip(i + 1).allMatch(later -> later.sees(header));
            })
        .max()
        .orElse(0);
  }

  private static Set<Item> sum(List<Change> changes) {
    Set<Item> items = new LinkedHashSet<>();
    for (Change change : changes) {
      items.removeAll(change.removed());
      items.addAll(change.added());
    }
    return items;
  }
}
