package tidemark.node.io.definitions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.DatabaseLocale;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.UnconvertedText;

/**
 * Reads the source's definitions without getting in the way of its DDL.
 *
 * <p>Printing a definition takes a share lock on the tables that it mentions. So tables that are
 * locked exclusively are passed over, and keep what an earlier reading said of them. No lock is
 * waited for long enough to be part of a deadlock, or held for longer than one definition takes.
 */
public final class DefinitionReader {
  private static final String DEFINITIONS = Sql.load(DefinitionReader.class, "definitions.sql");
  private static final String FINGERPRINT = Sql.load(DefinitionReader.class, "fingerprint.sql");

  /**
   * A transaction's commit is in the WAL before its changes are visible, and it keeps its locks
   * until they are. Without such a lock, what we see next is what the WAL has.
   */
  private static final String ANY_TABLE_LOCKED =
      """
      SELECT EXISTS (SELECT FROM pg_locks JOIN pg_class c ON c.oid = relation
                     WHERE mode = 'AccessExclusiveLock' AND relpersistence <> 't'
                       AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
      """;

  private static final List<String> LISTS =
      List.of("authors", "names", "relations", "indexes", "constraints", "sequences", "statements");

  /** One look at the catalogs, which were in this state at {@code lsn} or later. */
  private record CatalogState(Lsn lsn, long micros, boolean locked, String fingerprint) {}

  private final Session source;
  private Optional<DefinitionReading> latest = Optional.empty();
  private String fingerprint = "";

  /** The objects that were locked in every reading so far. */
  private Set<Integer> neverRead = Set.of();

  public DefinitionReader(Session source) throws SQLException {
    this.source = source;
    source.execute("SET lock_timeout = '10ms'; SET max_parallel_workers_per_gather = 0");
  }

  /** The definitions now, or nothing if concurrent DDL got in the way. Cheap if none changed. */
  public Optional<DefinitionReading> tryRead() throws SQLException {
    CatalogState look = readState();
    if (!look.fingerprint().equals(fingerprint)
        || (!look.locked() && !latest.orElseThrow().isExact())) {
      try {
        latest = Optional.of(readAll(look));
        fingerprint = look.fingerprint();
      } catch (SQLException e) {
        if (Database.isUnavailable(e) || (!Database.isLockWait(e) && isUnchangedSince(look))) {
          throw e;
        }
        return Optional.empty();
      }
    } else if (!look.locked()) {
      latest =
          latest.map(
              old -> new DefinitionReading(old.lsn(), look.lsn(), look.micros(), old.body()));
    }
    return latest;
  }

  /** Whether the last reading says something of every object. */
  boolean isComplete() {
    return neverRead.isEmpty();
  }

  private CatalogState readState() throws SQLException {
    Lsn lsn = endOfWal();
    long micros = source.number("SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::int8");
    return new CatalogState(
        lsn, micros, source.queryBoolean(ANY_TABLE_LOCKED), source.text(FINGERPRINT));
  }

  private boolean isUnchangedSince(CatalogState earlier) throws SQLException {
    return source.text(FINGERPRINT).equals(earlier.fingerprint());
  }

  private Lsn endOfWal() throws SQLException {
    return source.lsn("SELECT pg_current_wal_insert_lsn()::text");
  }

  private DefinitionReading readAll(CatalogState before) throws SQLException {
    ObjectNode body = Json.read(UnconvertedText.readJson(source, DEFINITIONS), ObjectNode.class);
    for (JsonNode statement : body.get("statements")) {
      JsonNode query = ((ObjectNode) statement).remove("query");
      if (!query.isNull()) {
        String asJson = "SELECT coalesce(to_json((%s)), 'null')".formatted(query.asText());
        ((ObjectNode) statement)
            .put("sql", Json.read(UnconvertedText.readJson(source, asJson), String.class));
      }
      if (statement.path("sql").asText().indexOf(Table.SUBSTITUTE) >= 0) {
        // The statement has a byte with no UTF-8 form, so it is reported as left out rather than
        // run with wrong text.
        ((ObjectNode) statement).put("stage", "UNSUPPORTED").put("sql", "");
      }
    }
    LISTS.forEach(list -> removeDropped((ArrayNode) body.get(list)));
    body.putObject("server").put("locale", source.text(DatabaseLocale.QUERY));
    Set<Integer> busy = new HashSet<>();
    body.remove("busy").forEach(id -> busy.add(id.asInt()));
    CatalogState after = readState();
    boolean exact =
        busy.isEmpty() && !after.locked() && after.fingerprint().equals(before.fingerprint());
    if (latest.isPresent() && !busy.isEmpty()) {
      carryOver(busy, Json.read(latest.get().body(), ObjectNode.class), body);
      busy.retainAll(neverRead);
    }
    neverRead = busy;
    return new DefinitionReading(
        after.lsn(), exact ? after.lsn() : Lsn.ZERO, before.micros(), Json.write(body));
  }

  /** PostgreSQL prints null for an object that was dropped after our snapshot. */
  private static void removeDropped(ArrayNode items) {
    for (int i = items.size() - 1; i >= 0; i--) {
      for (JsonNode field : items.get(i)) {
        if (field.isNull()) {
          items.remove(i);
          break;
        }
      }
    }
  }

  private static void carryOver(Set<Integer> objects, ObjectNode from, ObjectNode to) {
    for (String list : LISTS) {
      for (JsonNode item : from.get(list)) {
        if (objects.contains(item.get("owner").asInt())) {
          ((ArrayNode) to.get(list)).add(item);
        }
      }
    }
  }
}
