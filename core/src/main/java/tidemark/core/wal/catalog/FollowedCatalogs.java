package tidemark.core.wal.catalog;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import tidemark.core.log.Lsn;
import tidemark.core.source.AlteredObject;
import tidemark.core.wal.catalog.CatalogFile.Lookup;
import tidemark.core.wal.catalog.CatalogFile.Version;
import tidemark.core.wal.catalog.CatalogSnapshot.Server;
import tidemark.core.wal.catalog.CatalogSnapshot.Visibility;
import tidemark.core.wal.tuple.RelationFile;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * The catalogs' rows at one position in the WAL, with what open transactions have done to them. For
 * one thread only.
 */
public final class FollowedCatalogs {
  private static final int TRANSACTION_BYTES = 350;

  /** A transaction or subtransaction, its top-level transaction, and the LSN of its record. */
  public record Author(int xid, int topXid, long lsn) {}

  /** The new file that {@code VACUUM FULL} or {@code CLUSTER} is giving a catalog. */
  private static final class Rewrite {
    final CatalogWrites author;
    final CatalogFile file;

    /** Whether its transaction has begun to write to it. Until then the old file is as good. */
    boolean inUse;

    Rewrite(CatalogWrites author, CatalogFile file) {
      this.author = author;
      this.file = file;
    }
  }

  private final Server server;
  private final List<String> publications;
  private final long maxBytes;
  private final Map<Catalog, CatalogFile> current = new EnumMap<>(Catalog.class);
  private final Map<RelationFile, CatalogFile> files = new HashMap<>();
  private final List<Rewrite> rewrites = new ArrayList<>();
  private final ChangeCounter changes = new ChangeCounter();
  private final Layouts committed;

  /** By the ID of each subtransaction too. */
  private final Map<Integer, CatalogWrites> open = new HashMap<>();

  /** For the top-level transactions that have written to a catalog. */
  private final Map<Integer, Layouts> ownLayouts = new HashMap<>();

  /** A rewrite may have copied their rows while they were still open. */
  private final Set<Integer> recentlyAborted = new HashSet<>();

  /**
   * Begins with a snapshot's rows.
   *
   * @param maxBytes how much of the heap the rows may take
   * @throws UndecodableWalException if a publication is not on the allow-list
   */
  public FollowedCatalogs(CatalogSnapshot snapshot, long maxBytes) {
    server = snapshot.server();
    publications = snapshot.publications();
    this.maxBytes = maxBytes;
    for (CatalogSnapshot.Table table : snapshot.tables()) {
      CatalogFile file = new CatalogFile(table.columns(), table.file());
      table.rows().forEach(file::add);
      current.put(file.catalog(), file);
      files.put(file.name, file);
    }
    requireRoom();
    committed = new Layouts(new CatalogView(0, current::get, changes), server, publications, null);
    committed.requirePlainPublications(committed.view.all(Catalog.PUBLICATION_REL));
  }

  public static UndecodableWalException lost(String why) {
    return new UndecodableWalException(
        Reason.UNKNOWN_CATALOGS, "The source's catalogs cannot be followed: " + why + ".");
  }

  public Layouts seenBy(int topXid) {
    return ownLayouts.isEmpty() ? committed : ownLayouts.getOrDefault(topXid, committed);
  }

  /** Null unless the file holds a followed catalog. */
  public CatalogColumns columnsIn(RelationFile file) {
    CatalogFile found = files.get(file);
    return found == null ? null : found.columns;
  }

  /** Whether no open transaction has written to a catalog. */
  public boolean isSettled() {
    return open.isEmpty();
  }

  /** The committed rows, for a reader that starts at {@code lsn}. All must be settled there. */
  public CatalogSnapshot snapshot(Lsn lsn) {
    return new CatalogSnapshot(
        server,
        publications,
        new Visibility(0, Set.of()),
        lsn,
        current.values().stream().map(CatalogFile::committed).toList());
  }

  public void insert(Author author, RelationFile file, long tid, CatalogRow row) {
    CatalogWrites writes = writesOf(author);
    add(writes, use(file), tid, row);
    writes.alterations.insertedOrDeleted(row, author.lsn());
    if (row.columns().catalog() == Catalog.CLASS) {
      for (CatalogFile old : current.values()) {
        if (old.catalog().oid() == row.int32("relrewrite")) {
          beginRewrite(writes, old);
        }
      }
      writes.createdFile = null;
    }
  }

  /** The new row is as {@link CatalogRow#updated} takes it. */
  public void update(
      Author author,
      RelationFile file,
      long oldTid,
      long tid,
      int prefix,
      CatalogRow middle,
      int suffix) {
    CatalogRow old = remove(author, file, oldTid);
    CatalogRow row = old.updated(prefix, middle, suffix);
    add(writesOf(author), use(file), tid, row);
    writesOf(author).alterations.updated(old, row, author.lsn());
  }

  public void delete(Author author, RelationFile file, long tid) {
    CatalogRow row = remove(author, file, tid);
    writesOf(author).alterations.insertedOrDeleted(row, author.lsn());
    if (row.columns().catalog() == Catalog.PUBLICATION_REL && committed.isOurs(row)) {
      losesRows(author, row.int32("prrelid"));
    }
  }

  /** The table's rows may change without being decoded. */
  public void losesRows(Author author, int table) {
    writesOf(author).alterations.losesRows(table, author.lsn());
  }

  private CatalogRow remove(Author author, RelationFile file, long tid) {
    Version version = use(file).at(tid);
    if (version == null) {
      throw lost("the WAL changes a row of " + use(file).catalog() + " that is not known");
    } else if (version.deleter != null) {
      presumeCrashed(version.deleter);
    }
    CatalogWrites writes = writesOf(author);
    writes.delete(version);
    changed(writes, version);
    return version.row;
  }

  /** A relation's file is made just before its row of {@code pg_class}, which may not name it. */
  public void fileCreated(Author author, RelationFile file) {
    writesOf(author).createdFile = file;
  }

  /** Whether whole pages of rows are expected for this file. */
  public boolean isBeingFilled(RelationFile file) {
    return !rewrites.isEmpty()
        && rewrites.stream().anyMatch(each -> !each.inUse && each.file.name.equals(file));
  }

  /**
   * A row that a rewrite has copied. That includes the dead rows that some snapshot still sees.
   *
   * @param xmin zero if the row is frozen
   * @param xmax zero unless a transaction has deleted or updated it
   */
  public void copied(RelationFile file, long tid, CatalogRow row, int xmin, int xmax) {
    CatalogWrites inserter = open.get(xmin);
    CatalogWrites deleter = open.get(xmax);
    if (recentlyAborted.contains(xmin)
        || (xmax != 0 && deleter == null && !recentlyAborted.contains(xmax))) {
      return;
    } else if (files.get(file).at(tid) != null) {
      throw lost("a rewrite has logged a page twice");
    }
    Version version = files.get(file).add(tid, row);
    if (inserter != null) {
      inserter.insert(version);
    }
    if (deleter != null) {
      deleter.delete(version);
    }
  }

  /** An entry of the relation map. It holds at once, even if its transaction never commits. */
  public void mapped(int oid, int filenode) {
    for (Catalog catalog : Catalog.values()) {
      if (catalog.oid() == oid && current.get(catalog).name.filenode() != filenode) {
        CatalogFile file = files.get(server.file(0, filenode));
        if (file == null || file.catalog() != catalog) {
          throw moved(catalog);
        }
        replaceWith(file);
        forgetRewrites(rewrites.stream().filter(each -> each.file.catalog() == catalog).toList());
      }
    }
  }

  /** The transaction has written to some catalog, which may not be a followed one. */
  public void mayHaveWritten(Author author) {
    writesOf(author);
  }

  /** One of its writes could not be followed, which matters only if it commits. */
  public void doubt(Author author, UndecodableWalException reason) {
    CatalogWrites writes = writesOf(author);
    writes.doubt = writes.doubt == null ? reason : writes.doubt;
  }

  /** The same for all that these top-level transactions have written so far. */
  public void doubtOpen(IntPredicate topXids, UndecodableWalException reason) {
    open.values().stream()
        .filter(writes -> topXids.test(writes.topXid))
        .forEach(writes -> writes.doubt = reason);
  }

  /**
   * Returns what it has altered; empty unless it or one of these subtransactions was known here.
   */
  public Optional<List<AlteredObject>> commit(int xid, int[] subXids) {
    List<CatalogWrites> ending = take(xid, subXids);
    if (ending.isEmpty()) {
      return Optional.empty();
    }
    Alterations alterations = new Alterations();
    for (CatalogWrites writes : ending) {
      if (writes.doubt != null) {
        throw writes.doubt;
      }
      alterations.addAll(writes.alterations);
    }
    alterations.noteEarlierRows(committed.view);
    List<Rewrite> finished = rewritesOf(ending);
    finished.forEach(rewrite -> replaceWith(rewrite.file));
    forgetRewrites(finished);
    List<CatalogRow> memberships = new ArrayList<>();
    for (CatalogWrites writes : ending) {
      allChanged(writes);
      writes.commit();
      writes.inserted.stream()
          .filter(version -> version.row.columns().catalog() == Catalog.PUBLICATION_REL)
          .forEach(version -> memberships.add(version.row));
    }
    current.values().forEach(this::requireUnmoved);
    committed.requirePlainPublications(memberships);
    return Optional.of(alterations.objects(committed.view));
  }

  /** Returns whether the transaction or subtransaction, with these children, was known here. */
  public boolean abort(int xid, int[] subXids) {
    noteAborted(xid);
    for (int subXid : subXids) {
      noteAborted(subXid);
    }
    List<CatalogWrites> ending = take(xid, subXids);
    ending.forEach(this::rollBack);
    return !ending.isEmpty();
  }

  /** All transactions before this one have ended. A crash ends them without an abort record. */
  public void oldestRunning(int oldest) {
    for (int xid : List.copyOf(open.keySet())) {
      if (open.get(xid).topXid - oldest < 0) {
        abort(xid, new int[0]);
      }
    }
    ownLayouts.keySet().removeIf(xid -> xid - oldest < 0);
    if (rewrites.isEmpty()) {
      recentlyAborted.removeIf(xid -> xid - oldest < 0);
    }
  }

  private CatalogWrites writesOf(Author author) {
    return open.computeIfAbsent(author.xid(), unused -> new CatalogWrites(author.topXid()));
  }

  private void noteAborted(int xid) {
    if (open.containsKey(xid)) {
      recentlyAborted.add(xid);
    }
  }

  private List<CatalogWrites> take(int xid, int[] subXids) {
    if (open.isEmpty() && ownLayouts.isEmpty()) {
      return List.of();
    }
    ownLayouts.remove(xid);
    List<CatalogWrites> ending = new ArrayList<>();
    for (int i = -1; i < subXids.length; i++) {
      CatalogWrites writes = open.remove(i < 0 ? xid : subXids[i]);
      if (writes != null) {
        ending.add(writes);
      }
    }
    return ending;
  }

  private void add(CatalogWrites writes, CatalogFile file, long tid, CatalogRow row) {
    Version occupant = file.at(tid);
    if (occupant != null && occupant.inserter == null) {
      throw lost("the WAL puts a row of " + file.catalog() + " in the place of another");
    } else if (occupant != null) {
      presumeCrashed(occupant.inserter);
    }
    Version version = file.add(tid, row);
    writes.insert(version);
    changed(writes, version);
  }

  /** Another transaction has done what it could not while this one was open. */
  private void presumeCrashed(CatalogWrites writes) {
    rollBack(writes);
    writes.doubt = lost("two open transactions have written the same row");
  }

  private void rollBack(CatalogWrites writes) {
    allChanged(writes);
    writes.rollBack();
    forgetRewrites(rewritesOf(List.of(writes)));
  }

  private void changed(CatalogWrites writes, Version version) {
    CatalogView view = ownLayouts.computeIfAbsent(writes.topXid, this::layoutsFor).view;
    for (int slot : slotsOf(version)) {
      changes.changed(slot);
      view.wrote(slot);
    }
  }

  private void allChanged(CatalogWrites writes) {
    writes.inserted.forEach(version -> slotsOf(version).forEach(changes::changed));
    writes.deleted.forEach(version -> slotsOf(version).forEach(changes::changed));
  }

  private static List<Integer> slotsOf(Version version) {
    List<Lookup> keys = version.keys();
    keys.add(Lookup.all(version.row.columns().catalog()));
    return keys.stream().map(ChangeCounter::slot).toList();
  }

  private Layouts layoutsFor(int topXid) {
    CatalogView view = new CatalogView(topXid, catalog -> fileSeenBy(topXid, catalog), changes);
    return new Layouts(view, server, publications, committed);
  }

  private CatalogFile fileSeenBy(int topXid, Catalog catalog) {
    CatalogFile file = current.get(catalog);
    for (Rewrite rewrite : rewrites) {
      if (rewrite.inUse && rewrite.author.topXid == topXid && rewrite.file.catalog() == catalog) {
        file = rewrite.file;
      }
    }
    return file;
  }

  private CatalogFile use(RelationFile name) {
    rewrites.forEach(rewrite -> rewrite.inUse |= rewrite.file.name.equals(name));
    CatalogFile file = files.get(name);
    if (file == null) {
      throw lost("the WAL writes to a file whose rewrite was rolled back");
    }
    return file;
  }

  private void beginRewrite(CatalogWrites writes, CatalogFile old) {
    if (writes.createdFile == null || files.containsKey(writes.createdFile)) {
      throw moved(old.catalog());
    }
    CatalogFile file = new CatalogFile(old.columns, writes.createdFile);
    files.put(file.name, file);
    rewrites.add(new Rewrite(writes, file));
  }

  private List<Rewrite> rewritesOf(List<CatalogWrites> authors) {
    return rewrites.stream().filter(rewrite -> authors.contains(rewrite.author)).toList();
  }

  private void replaceWith(CatalogFile file) {
    CatalogFile old = current.put(file.catalog(), file);
    files.remove(old.name);
    if (old.fingerprint() != file.fingerprint()) {
      throw lost(file.catalog() + " has other rows after its rewrite");
    }
  }

  private void forgetRewrites(List<Rewrite> ended) {
    rewrites.removeAll(ended);
    for (Rewrite rewrite : ended) {
      if (!current.containsValue(rewrite.file)) {
        files.remove(rewrite.file.name);
      }
    }
  }

  private void requireUnmoved(CatalogFile file) {
    CatalogRow row = committed.view.only(Catalog.CLASS, "oid", file.catalog().oid());
    int filenode = row.int32("relfilenode"); // Zero for a catalog in the relation map.
    if (filenode != 0 && !file.name.equals(server.file(row.int32("reltablespace"), filenode))) {
      throw moved(file.catalog());
    }
  }

  private static UndecodableWalException moved(Catalog catalog) {
    return lost(catalog + " has moved to a file that is not known");
  }

  /** Throws if the rows, and what is kept for transactions, take more of the heap than they may. */
  public void requireRoom() {
    long transactionBytes = TRANSACTION_BYTES * (open.size() + (long) recentlyAborted.size());
    if (files.values().stream().mapToLong(CatalogFile::heapBytes).sum() + transactionBytes
        > maxBytes) {
      throw tooLarge(maxBytes);
    }
  }

  public static UndecodableWalException tooLarge(long maxBytes) {
    return new UndecodableWalException(
        Reason.TOO_LARGE,
        "The source's catalogs take more than %d MB. Give capture a larger heap."
            .formatted(maxBytes >> 20));
  }
}
