package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;

/** The timelines that a server's WAL runs through, oldest first. */
record TimelineHistory(List<Branch> branches) {
  /** The stretch of the WAL that is on one timeline. The last has no end. */
  record Branch(int timeline, Lsn begin, Lsn end) {}

  /** Needs a replication connection. */
  static TimelineHistory read(Session session, int current) throws SQLException {
    String history =
        current == 1
            ? ""
            : session.first("TIMELINE_HISTORY " + current, row -> row.getString(2)).orElseThrow();
    List<Branch> branches = new ArrayList<>();
    Lsn begin = Lsn.ZERO;
    for (String line : history.lines().map(String::strip).toList()) {
      if (!line.isEmpty() && !line.startsWith("#")) {
        String[] fields = line.split("\\s+", 3);
        branches.add(new Branch(Integer.parseInt(fields[0]), begin, Lsn.parse(fields[1])));
        begin = Lsn.parse(fields[1]);
      }
    }
    branches.add(new Branch(current, begin, Lsn.MAX));
    return new TimelineHistory(branches);
  }

  Branch current() {
    return branches.get(branches.size() - 1);
  }

  /** The branch of the record that ends at this LSN. */
  Branch at(Lsn lsn) {
    return branches.stream().filter(branch -> branch.end().covers(lsn)).findFirst().orElseThrow();
  }
}
