package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.core.ProblemException;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The disk space that one shard has, and needs, for the rows of all the others.
 *
 * @param needed bytes for their tables, indexes and WAL
 * @param free empty if the server cannot tell
 */
record GatheringRoom(SiteServer server, long needed, Optional<Long> free) {
  private static final Pattern AVAILABLE = Pattern.compile(" (\\d+) +\\d+% ");

  /**
   * An upper bound on the size of a shard's rows. It takes no lock, but counts old row versions and
   * users' own tables too.
   */
  private static final String AT_MOST = "SELECT pg_database_size(current_database())";

  /**
   * The first shard that has room. Failing that, the first that may have, or the first of all.
   *
   * @param shards one copy of each, in order
   */
  static GatheringRoom best(List<SiteServer> shards) throws SQLException {
    List<GatheringRoom> rooms = new ArrayList<>();
    for (SiteServer shard : shards) {
      GatheringRoom room = on(shard, shards);
      if (room.suffices()) {
        return room;
      }
      rooms.add(room);
    }
    return rooms.stream().filter(room -> room.free().isEmpty()).findFirst().orElse(rooms.get(0));
  }

  /** Fails if none of the shards has room. */
  static void require(List<SiteServer> shards) throws SQLException {
    if (shards.size() > 1) {
      best(shards).require();
    }
  }

  static GatheringRoom on(SiteServer server, List<SiteServer> shards) throws SQLException {
    Optional<Long> free = free(server.session());
    GatheringRoom room = new GatheringRoom(server, needed(server, shards, AT_MOST), free);
    return room.suffices() || free.isEmpty()
        ? room
        : new GatheringRoom(
            server,
            needed(server, shards, Sql.load(GatheringRoom.class, "size-of-rows.sql")),
            free);
  }

  private boolean suffices() {
    return free.filter(bytes -> bytes >= needed).isPresent();
  }

  void require() throws SQLException {
    if (free.isPresent() && !suffices()) {
      throw new ProblemException(
          "no shard has room for the rows of all the others",
          "%s needs %s more, and its disk has %s free. Nothing was changed."
              .formatted(server.uri(), pretty(needed), pretty(free.get())),
          "Enlarge the disk of one shard, or free some of it, and promote again.");
    }
  }

  /** For the operator, before anything is changed. */
  String describe() throws SQLException {
    String needs =
        "The other shards' rows will be copied into it before it takes writes, which needs up to %s"
            .formatted(pretty(needed));
    return free.isPresent()
        ? "%s of the %s that are free.".formatted(needs, pretty(free.get()))
        : needs
            + ". WARNING: check that its disk has that much. Tidemark cannot, unless its role is a"
            + " superuser or in pg_execute_server_program, and the server has the program df.";
  }

  private String pretty(long bytes) throws SQLException {
    return server.session().text("SELECT pg_size_pretty(?::int8)", bytes);
  }

  private static long needed(SiteServer server, List<SiteServer> shards, String size)
      throws SQLException {
    long rows = 0;
    for (SiteServer other : shards) {
      rows += other.equals(server) ? 0 : other.session().number(size);
    }
    long wal = server.session().number("SELECT pg_size_bytes(current_setting('max_wal_size'))");
    return rows + Math.min(rows, wal);
  }

  /**
   * The free bytes on the server's disk, if this role may run a program there. No function of
   * PostgreSQL's says how full a disk is. The path in the command is one that the server has
   * chosen.
   */
  private static Optional<Long> free(Session session) throws SQLException {
    if (!session.queryBoolean("SELECT pg_has_role('pg_execute_server_program', 'USAGE')")) {
      return Optional.empty();
    }
    String path = session.text("SELECT pg_relation_filepath('pg_class')");
    session.execute("BEGIN");
    try {
      session.execute(
          "CREATE TEMP TABLE df (line text); COPY pg_temp.df FROM PROGRAM "
              + Sql.literal("df -Pk " + path));
      return session.texts("TABLE pg_temp.df").stream()
          .map(AVAILABLE::matcher)
          .filter(Matcher::find)
          .map(line -> Long.parseLong(line.group(1)) * 1024)
          .findFirst();
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      return Optional.empty();
    } finally {
      session.execute("ROLLBACK");
    }
  }
}
