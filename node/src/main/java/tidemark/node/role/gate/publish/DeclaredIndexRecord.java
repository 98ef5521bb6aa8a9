package tidemark.node.role.gate.publish;

import java.util.List;
import tidemark.node.base.config.Site;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.layout.DeclaredIndexes;
import tidemark.node.role.gate.term.LeaderTerm;

/** A site's declared indexes in ZooKeeper, for a server that returns with an empty disk. */
record DeclaredIndexRecord(LeaderTerm term, Site site) implements DeclaredIndexes.Backup {
  /** After a switchover, which begins another {@code lsnEra}, the tables have other ids. */
  record Stored(long lsnEra, List<DeclaredIndexes.Declared> indexes) {}

  @Override
  public List<DeclaredIndexes.Declared> read() throws Exception {
    Stored stored = stored().value();
    return stored.lsnEra() == term.setup().lsnEra() ? stored.indexes() : List.of();
  }

  @Override
  public void write(List<DeclaredIndexes.Declared> indexes) throws Exception {
    ZooKeeperSession.Versioned<Stored> stored = stored();
    Stored next = new Stored(term.setup().lsnEra(), indexes);
    if (!stored.value().equals(next)) {
      term.leadership().replace(path(), stored.version(), next);
    }
  }

  private ZooKeeperSession.Versioned<Stored> stored() throws Exception {
    return term.zooKeeper()
        .readOrCreate(path(), new Stored(term.setup().lsnEra(), List.of()), Stored.class);
  }

  private String path() {
    return Znodes.ofSite(Znodes.DECLARED_INDEXES, site.name());
  }
}
