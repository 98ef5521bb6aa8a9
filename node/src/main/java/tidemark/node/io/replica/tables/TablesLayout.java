package tidemark.node.io.replica.tables;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.replica.extension.Extension;
import tidemark.node.io.replica.reader.ReaderSchema;
import tidemark.node.io.replica.site.Adoption;
import tidemark.node.io.replica.site.ReadersRelation;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.site.StorageScripts;
import tidemark.node.io.replica.site.TableStorage;
import tidemark.node.io.replica.storage.DeclaredIndexes;

/** Real tables on a single server, which the extension writes and guards. */
public final class TablesLayout implements SiteLayout {
  /** The table by which a database is known to have this layout. */
  public static final String RECORD = "tidemark_data.real_table";

  @Override
  public List<Problem> problems(Session server) throws SQLException {
    return Extension.problem(server).stream().toList();
  }

  @Override
  public List<Problem> advice(Session server) throws SQLException {
    return server.problems(Sql.load(getClass(), "advice.sql"));
  }

  @Override
  public boolean keepsCutoffs() {
    return false;
  }

  @Override
  public List<String> preview(Catalog catalog) {
    return Stream.of(
            RealTableScripts.creations(catalog, Set.of(), true),
            RealTableScripts.attachments(catalog))
        .flatMap(scripts -> scripts.values().stream())
        .toList();
  }

  /** The extension's functions come after the search paths are pinned, which would slow them. */
  @Override
  public String installScript() {
    return Stream.of(
                "install.sql",
                "guards.sql",
                "changes.sql",
                "column-numbers.sql",
                "partitions.sql",
                "parts.sql",
                "shedding.sql",
                "indexes.sql",
                "constraints.sql",
                "keys.sql",
                "generations.sql",
                "unscanned.sql",
                "index-code.sql",
                "sequences.sql",
                "row-security.sql",
                "filling.sql",
                "follow-commit.sql",
                "publish-batch.sql")
            .map(name -> Sql.load(getClass(), name))
            .collect(Collectors.joining("", Extension.OWN_SESSION + ";\n", ""))
        + ReaderSchema.pinSearchPath()
        + Extension.INSTALL
        + Sql.load(getClass(), "privileges.sql");
  }

  @Override
  public void admit(Session own) throws SQLException {
    own.execute(Extension.OWN_SESSION);
  }

  @Override
  public StorageScripts storageScripts(Lsn since, Set<Integer> staying) {
    return new RealTableScripts(staying);
  }

  @Override
  public Adoption adoption() {
    return new RealAdoption();
  }

  @Override
  public TableStorage storageOf(Table table) {
    return new RealStorage(table);
  }

  @Override
  public boolean showsOnlyBatchEnds() {
    return true;
  }

  /** The LSN moves without commits too. */
  @Override
  public Lsn lowestShown(Session session) throws SQLException {
    return new Lsn(
        session.number(
            "SELECT greatest(collected, (SELECT max(applied_lsn) FROM tidemark_data.channel), (SELECT max(lsn) FROM tidemark_data.catalog)) FROM tidemark_data.shard"));
  }

  @Override
  public Optional<ReadersRelation> readersRelation(Session session, String schema, String name)
      throws SQLException {
    return session.first(
        Sql.load(getClass(), "readers-relation.sql"), ReadersRelation::read, schema, name);
  }

  @Override
  public boolean tagsLoadedRows() {
    return false;
  }

  @Override
  public boolean keepsFormerState() {
    return false;
  }

  @Override
  public String queryOfTables() {
    return "SELECT id, relation FROM " + RECORD;
  }

  @Override
  public boolean hasTablesInPlace() {
    return true;
  }

  @Override
  public Set<Definitions.Item> present(Session session, Definitions all) throws SQLException {
    return new PresentParts(session).among(all);
  }

  @Override
  public String promotionScript() {
    return Sql.load(getClass(), "promotion.sql");
  }

  @Override
  public void endApplying(Session session) throws SQLException {
    session.call("SELECT tidemark.end_applying()");
  }

  @Override
  public boolean hasPlaceholders() {
    return false;
  }

  @Override
  public Set<Integer> restorable(Session session, Set<Integer> relations) throws SQLException {
    return TableMigrator.restorable(session, relations);
  }

  @Override
  public Set<Integer> wholeThoughClosed(Session session) throws SQLException {
    return Set.copyOf(
        session.list(
            "SELECT id FROM tidemark_data.renewal WHERE id NOT IN (SELECT relation FROM tidemark.quarantined)",
            row -> row.getInt(1)));
  }

  @Override
  public void keepIndexes(Session session, Optional<DeclaredIndexes.Backup> declared)
      throws Exception {
    new RealIndexBuilder(session, declared).run();
  }

  static boolean hasVirtualColumns(Session server) throws SQLException {
    return server.number("SHOW server_version_num") >= 180000;
  }
}
