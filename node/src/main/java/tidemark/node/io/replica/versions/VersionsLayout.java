package tidemark.node.io.replica.versions;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.replica.site.Adoption;
import tidemark.node.io.replica.site.ReadersRelation;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.site.StorageScripts;
import tidemark.node.io.replica.site.TableStorage;
import tidemark.node.io.replica.storage.DeclaredIndexes;
import tidemark.node.io.replica.versions.ddl.CopyMigrator;
import tidemark.node.io.replica.versions.ddl.IndexBuilder;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;
import tidemark.node.io.replica.versions.view.FreedNames;
import tidemark.node.io.replica.versions.view.ViewFunctions;

/** Views over row versions, on a single server or a shard. They need nothing of the server. */
public record VersionsLayout(boolean behindHead) implements SiteLayout {
  private record Storage(TableLayout layout) implements TableStorage {
    @Override
    public String rows() {
      return layout.current();
    }

    @Override
    public String copyIn() {
      return layout.copyInWithLsn();
    }

    @Override
    public List<String> holders() {
      return List.of(layout.current(), layout.undo());
    }

    @Override
    public String shown(List<String> columns) {
      return layout.shown(columns);
    }

    @Override
    public String currentAt(Lsn lsn) {
      return TaggedRows.currentAt(lsn);
    }

    @Override
    public String truncate() {
      return "TRUNCATE " + layout.versions();
    }

    @Override
    public String createKey() {
      return layout.indexes().key();
    }

    @Override
    public String createIndex(String definition) {
      return layout.indexes().onBoth(definition);
    }

    /**
     * Before PostgreSQL 18 a parent's children have to be named too, or the planner assumes ten
     * pages for an empty undo table.
     */
    @Override
    public String analyze() {
      return "ANALYZE " + String.join(", ", layout.current(), layout.undo(), layout.versions());
    }
  }

  /**
   * A site of real tables gets these objects too, and leaves them idle. So the code that publishes,
   * sweeps, upgrades and promotes finds the same bookkeeping on every copy.
   */
  public static String bookkeepingScript() {
    Map<String, String> values =
        Map.of(
            "text_format",
            Database.TEXT_FORMAT_CLAUSES,
            "tags",
            TaggedRows.installScript(),
            "storage",
            TableLayout.installScript());
    return ViewFunctions.installScript(false)
        + FreedNames.installScript()
        + Sql.template(VersionsLayout.class, "install.sql", values);
  }

  @Override
  public List<Problem> problems(Session server) {
    return List.of();
  }

  @Override
  public List<Problem> advice(Session server) {
    return List.of();
  }

  @Override
  public boolean keepsCutoffs() {
    return true;
  }

  @Override
  public List<String> preview(Catalog catalog) {
    return new VersionScripts(behindHead, Lsn.ZERO).preview(catalog);
  }

  @Override
  public String installScript() {
    return ViewFunctions.guardingEnumFunctions();
  }

  @Override
  public void admit(Session own) {}

  @Override
  public StorageScripts storageScripts(Lsn since, Set<Integer> staying) {
    return new VersionScripts(behindHead, since);
  }

  @Override
  public Adoption adoption() {
    return new VersionAdoption();
  }

  @Override
  public TableStorage storageOf(Table table) {
    return new Storage(new TableLayout(table));
  }

  @Override
  public boolean showsOnlyBatchEnds() {
    return false;
  }

  @Override
  public Lsn lowestShown(Session session) throws SQLException {
    return new Lsn(session.number("SELECT collected FROM tidemark_data.shard"));
  }

  @Override
  public Optional<ReadersRelation> readersRelation(Session session, String schema, String name)
      throws SQLException {
    return session.first(
        Sql.load(getClass(), "readers-relation.sql"), ReadersRelation::read, schema, name);
  }

  @Override
  public boolean tagsLoadedRows() {
    return true;
  }

  @Override
  public boolean keepsFormerState() {
    return true;
  }

  @Override
  public String queryOfTables() {
    return "SELECT substring(relname FROM '_(\\d+)$')::oid::int4 AS id, oid::regclass AS relation FROM pg_class"
        + " WHERE relnamespace = 'tidemark_data'::regnamespace AND relname ^@ 'current_' AND relkind = 'r'";
  }

  @Override
  public boolean hasTablesInPlace() {
    return false;
  }

  @Override
  public Set<Definitions.Item> present(Session session, Definitions all) {
    return Set.of();
  }

  @Override
  public String promotionScript() {
    return "";
  }

  @Override
  public void endApplying(Session session) {}

  @Override
  public boolean hasPlaceholders() {
    return true;
  }

  @Override
  public Set<Integer> restorable(Session session, Set<Integer> relations) throws SQLException {
    return CopyMigrator.restorable(session, behindHead, relations);
  }

  @Override
  public void keepIndexes(Session session, Optional<DeclaredIndexes.Backup> declared)
      throws Exception {
    new IndexBuilder(session, declared).run();
  }
}
