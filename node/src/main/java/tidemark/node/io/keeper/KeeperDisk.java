package tidemark.node.io.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.keeper.CatalogReading;
import tidemark.core.keeper.CommitRule;
import tidemark.core.keeper.Keeper;
import tidemark.core.keeper.KeeperReport;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.RateLimitedLog;

/**
 * Owns the core's {@link Keeper}, and makes its folder follow it.
 *
 * <p>Each change of the folder holds this object's lock. Confirming WAL takes only that of the
 * {@link Keeper}, so no commit waits for such a change.
 */
public final class KeeperDisk implements Closeable {
  /** Its name in a node's data directory. */
  public static final String FOLDER = "kept-wal";

  private static final Logger LOG = LoggerFactory.getLogger(KeeperDisk.class);
  private static final String STORED = "keeper.json";
  private static final String RULE = "rule.json";
  private static final String FENCE = "fenced";
  private static final String READING = "catalogs-";
  private static final String CUT_OFF = "cut-off-";

  private final PrivateFiles folder;
  private final WalFiles wal;
  private final Keeper keeper;
  private final RateLimitedLog warnings = new RateLimitedLog(LOG);

  private boolean isRuleStored = true;
  private volatile boolean isFenceStored;

  public KeeperDisk(Path path, String name, long capBytes, long reserveBytes) throws IOException {
    folder = PrivateFiles.create(path);
    wal = new WalFiles(folder, capBytes, reserveBytes);
    List<String> files = folder.names();
    Keeper.Stored stored = read(STORED, Keeper.Stored.class).orElse(Keeper.Stored.NOTHING);
    List<CatalogReading> readings =
        stored.readings().stream().filter(each -> files.contains(fileOf(each.at()))).toList();
    boolean isKnown = !stored.equals(Keeper.Stored.NOTHING);
    keeper =
        new Keeper(
            name,
            capBytes,
            new Keeper.Stored(stored.history(), stored.slot(), readings, stored.refusing()),
            read(RULE, CommitRule.class).orElse(CommitRule.UNKNOWN),
            isKnown ? wal.begin() : Lsn.ZERO,
            isKnown ? wal.end() : Lsn.ZERO);
    if (files.contains(FENCE)) {
      fence();
    }
  }

  private <T> Optional<T> read(String name, Class<T> type) throws IOException {
    Path file = folder.resolve(name);
    return Files.exists(file)
        ? Optional.of(Json.read(Files.readString(file), type))
        : Optional.empty();
  }

  /** The question must not block. */
  public <T> T ask(Function<Keeper, T> question) {
    synchronized (keeper) {
      return question.apply(keeper);
    }
  }

  private void tell(Consumer<Keeper> news) {
    synchronized (keeper) {
      news.accept(keeper);
    }
  }

  public WalFiles wal() {
    return wal;
  }

  /** Carries out a {@link Keeper.Start} other than a refusal. Nothing may be appended meanwhile. */
  public synchronized void start(Keeper.Source source, Keeper.Start start) throws IOException {
    if (ask(Keeper::isFenced)) {
      throw new IOException("the keeper has been fenced");
    }
    Keeper.Stored before = ask(Keeper::stored);
    if (source.history().continues(before.history())) {
      saveCutOff(wal.begin().max(source.history().endOf(before.history().current())));
    }
    if (start instanceof Keeper.StartOver over) {
      wal.startOver(over.from());
    } else if (!((Keeper.GoOn) start).end().covers(wal.end())) {
      wal.cutOff(((Keeper.GoOn) start).end());
    }
    CommitRule rule = ask(Keeper::rule);
    tell(it -> it.started(source, start));
    isRuleStored &= ask(Keeper::rule).equals(rule);
    storeRule();
    deleteFormerReadings();
    store();
  }

  /** Writes nothing that is there already, since the disk may be full. */
  private void store() throws IOException {
    Keeper.Stored now = ask(Keeper::stored);
    if (read(STORED, Keeper.Stored.class)
        .filter(old -> old.history().equals(now.history()) && old.slot().equals(now.slot()))
        .filter(old -> old.refusing() == now.refusing())
        .filter(old -> old.readings().containsAll(now.readings()))
        .isEmpty()) {
      folder.write(STORED, Json.write(now).getBytes(UTF_8));
    }
  }

  /** It may hold the only copy of commits that the former primary had acknowledged. */
  private void saveCutOff(Lsn fork) throws IOException {
    Lsn end = wal.end();
    if (fork.covers(end)) {
      return;
    }
    String name = CUT_OFF + HexFormat.of().toHexDigits(fork.bits());
    for (String other : folder.names()) {
      if (other.startsWith(CUT_OFF) && !other.equals(name)) {
        folder.delete(other);
      }
    }
    LOG.warn(
        "the source's new timeline lacks the kept WAL from {} to {}; saving that in {}",
        fork,
        end,
        folder.resolve(name));
    try (FileChannel file = PrivateFiles.open(folder.resolve(name), CREATE, WRITE)) {
      OutputStream out = new BufferedOutputStream(Channels.newOutputStream(file));
      wal.read(fork, end, (lsn, bytes, from, to) -> out.write(bytes, from, to - from));
      out.flush();
      file.force(true);
    } catch (ClosedChannelException interrupted) {
      throw interrupted;
    } catch (IOException e) {
      LOG.error("cannot save that WAL, and the source's commits must not wait: {}", e.toString());
    }
  }

  /** The server that was started then continues the kept WAL. */
  public synchronized void follow(String started) {
    tell(it -> it.compared(started));
    storeIfPossible();
  }

  /** See {@link Keeper#accepted}. */
  public synchronized boolean accepted(String started, String slot) {
    String before = ask(Keeper::stored).slot();
    boolean isMadeGood = ask(it -> it.accepted(started, slot));
    if (isMadeGood && before.isEmpty()) {
      storeIfPossible();
    }
    return isMadeGood;
  }

  public synchronized void refuse(Keeper.Refuse refuse) {
    tell(it -> it.refused(refuse));
    storeIfPossible();
  }

  /** See {@link Keeper#found}. */
  public void found(String started, Keeper.Finding finding) {
    tell(it -> it.found(started, finding));
  }

  private void storeIfPossible() {
    try {
      store();
    } catch (IOException e) {
      warnings.warn("cannot store whether the keeper follows the source: " + e);
    }
  }

  /** See {@link WalFiles#append}. Returns what to confirm, which is zero for nothing. */
  public Lsn append(long lsn, ByteBuffer entry) throws IOException {
    try {
      wal.append(lsn, entry);
    } finally {
      noteBegin();
    }
    return confirmable();
  }

  /** Waits for the last stream's write, which a slow disk may still be at. */
  public void settle() {
    Lsn end = wal.settledEnd();
    tell(it -> it.synced(end));
  }

  public Lsn confirmable() {
    return ask(it -> it.synced(wal.end()));
  }

  private void noteBegin() {
    tell(it -> it.trimmed(wal.begin()));
  }

  /** Takes the slot of the server that was started then. Returns whether to read its catalogs. */
  public synchronized boolean release(String started, Keeper.Slot slot) throws IOException {
    if (!ask(it -> it.follows(started)) || ask(Keeper::isFenced)) {
      return false;
    }
    wal.trim(ask(it -> it.release(slot)));
    noteBegin();
    deleteFormerReadings();
    return ask(it -> it.wantsReading(slot));
  }

  public synchronized void add(String started, Keeper.Slot slot, KeptCatalogs catalogs)
      throws IOException {
    if (ask(it -> it.follows(started))) {
      Lsn at = catalogs.snapshot().readAt();
      folder.write(fileOf(at), catalogs.encode());
      tell(it -> it.add(new CatalogReading(slot.name(), slot.restart(), slot.released(), at)));
      store();
    }
  }

  private void deleteFormerReadings() throws IOException {
    List<String> needed =
        ask(Keeper::stored).readings().stream().map(each -> fileOf(each.at())).toList();
    for (String name : folder.names()) {
      if (name.startsWith(READING) && !needed.contains(name)) {
        folder.delete(name);
      }
    }
  }

  /** An encoded {@link KeptCatalogs}. */
  public Path readingAt(Lsn at) {
    return folder.resolve(fileOf(at));
  }

  private static String fileOf(Lsn reading) {
    return READING + HexFormat.of().toHexDigits(reading.bits());
  }

  /** Returns whether that look was at the server whose WAL is kept. */
  public synchronized boolean saw(String system, String started, CommitRule rule)
      throws IOException {
    boolean isOurs = ask(Keeper::stored).history().system().equals(system);
    if (isOurs && ask(it -> it.saw(rule, started))) {
      isRuleStored = false;
    }
    storeRule();
    return isOurs;
  }

  /** On a full disk the earlier rule is still removed, so that no promotion relies on it. */
  private void storeRule() throws IOException {
    if (!isRuleStored) {
      try {
        folder.write(RULE, Json.write(ask(Keeper::rule)).getBytes(UTF_8));
        isRuleStored = true;
      } catch (IOException e) {
        folder.delete(RULE);
        warnings.warn("cannot store what the source's commits wait for: " + e);
      }
    }
  }

  /** The file is empty, so a full disk has room for it. */
  public synchronized void fence() throws IOException {
    tell(Keeper::fence);
    if (!isFenceStored) {
      PrivateFiles.open(folder.resolve(FENCE), CREATE, WRITE).close();
      folder.sync();
      isFenceStored = true;
    }
  }

  public KeeperReport report(boolean isDiskCurrent) {
    boolean wasStored = isFenceStored;
    KeeperReport report = ask(it -> it.report(isDiskCurrent));
    return wasStored ? report : report.unfenced();
  }

  @Override
  public void close() {
    wal.close();
  }
}
