package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.SwitchoverRecord;

/**
 * A site that went away behind a switchover's fence still has the old source's LSNs, which the new
 * primary's history cannot judge. The drain has shown that it has the old source's commits and no
 * others, so it may be rebuilt. So may any older backup of a database that took part, which has
 * nothing that this database has not given up since.
 */
record MissedSwitchover(Config config, Setup setup) {
  boolean hasLeftBehind(Copy copy, Installation installation) throws SQLException {
    if (!(config.source() instanceof DatabaseUri primary)) {
      return false;
    }
    Optional<Setup> its =
        Setup.on(installation).filter(found -> found.slot().attempt() < setup.slot().attempt());
    if (its.isEmpty()) {
      return false;
    }
    try (Scope scope = new Scope()) {
      return SwitchoverRecord.on(Database.source(primary).open(scope, "check"))
          .filter(last -> last.after().attempt() == setup.slot().attempt())
          .filter(last -> last.before().attempt() >= its.get().slot().attempt())
          .filter(
              last ->
                  last.before().sites().containsValue(copy.uri().location())
                      || last.before().source().equals(copy.uri().location()))
          .isPresent();
    } catch (SQLException e) {
      return false; // Without the source's word, the usual checks decide.
    }
  }
}
