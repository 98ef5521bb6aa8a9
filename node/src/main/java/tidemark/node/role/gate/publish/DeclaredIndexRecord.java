package tidemark.node.role.gate.publish;

import java.util.List;
import tidemark.node.base.config.Site;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.storage.DeclaredIndexes;
import tidemark.node.role.gate.term.LeaderTerm;

/** A site's declared indexes in ZooKeeper, for a server that returns with an empty disk. */
record DeclaredIndexRecord(LeaderTerm term, Site site) implements DeclaredIndexes.Backup {
  /** A table's id is its OID on the {@code source}, and means nothing after a switchover. */
  record Stored(String source, List<DeclaredIndexes.Declared> indexes) {}

  @Override
  public List<DeclaredIndexes.Declared> read() throws Exception {
    Stored stored = stored().value();
    return source().equals(stored.source()) ? stored.indexes() : List.of();
  }

  @Override
  public void write(List<DeclaredIndexes.Declared> indexes) throws Exception {
    ZooKeeperSession.Versioned<Stored> stored = stored();
    Stored next = new Stored(source(), indexes);
    if (!stored.value().equals(next)) {
      term.leadership().replace(path(), stored.version(), next);
    }
  }

  private ZooKeeperSession.Versioned<Stored> stored() throws Exception {
    return term.zooKeeper().readOrCreate(path(), new Stored(source(), List.of()), Stored.class);
  }

  private String source() {
    return term.setup().slot().system();
  }

  private String path() {
    return Znodes.ofSite(Znodes.DECLARED_INDEXES, site.name());
  }
}
