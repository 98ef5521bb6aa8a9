package tidemark.node.role.queue;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.ByteBufList;
import tidemark.node.io.queue.LedgerClient;

/** This bookie's entries of one ledger, and how to complete them from the other bookies. */
final class LedgerReplica {
  private static final int BATCH_ENTRIES = 1000;
  private static final int BATCH_BYTES = 1 << 20;

  private record Answer(int code, List<byte[]> entries) {
    /** A bookie whose ledger is in limbo reports a missing entry as a failed read. */
    boolean lacksIt() {
      return code == BKException.Code.NoSuchEntryException
          || code == BKException.Code.NoSuchLedgerExistsException
          || code == BKException.Code.ReadException;
    }
  }

  private final Bookie bookie;
  private final BookieId self;
  private final LedgerMetadata metadata;
  private final long ledger;
  private final byte[] key;
  private final DigestManager digest;

  LedgerReplica(Bookie bookie, BookieId self, LedgerMetadata metadata)
      throws GeneralSecurityException {
    this.bookie = bookie;
    this.self = self;
    this.metadata = metadata;
    ledger = metadata.getLedgerId();
    key = DigestManager.generateMasterKey(metadata.getPassword());
    digest = LedgerClient.digest(ledger);
  }

  /**
   * A disk restored from a snapshot may have lost a fence, and entries that a ledger recovery will
   * ask about. No fence is sent before ZooKeeper records the recovery, so a ledger that is still
   * open in ZooKeeper can go on taking entries.
   */
  void markSuspect() throws IOException {
    bookie.getLedgerStorage().setMasterKey(ledger, key);
    if (metadata.getState() != LedgerMetadata.State.OPEN) {
      bookie.getLedgerStorage().setFenced(ledger);
    }
    if (metadata.isClosed()) {
      bookie.getLedgerStorage().clearLimboState(ledger);
    } else {
      bookie.getLedgerStorage().setLimboState(ledger);
    }
  }

  /**
   * Fetches every entry that may have been acknowledged, takes the ledger out of limbo, and returns
   * how many entries it fetched. A ledger in recovery is fenced meanwhile, so that it stops
   * growing.
   */
  long complete(BookieClient others) throws Exception {
    bookie.getLedgerStorage().setMasterKey(ledger, key);
    bookie.getLedgerStorage().setFenced(ledger);
    long last = metadata.isClosed() ? metadata.getLastEntryId() : Long.MAX_VALUE;
    long fetched = 0;
    for (long entry = 0; entry <= last; entry++) {
      if (!has(entry)) {
        List<byte[]> entries = fetch(others, entry);
        if (entries.isEmpty() && metadata.isClosed()) {
          throw new IOException("no queue node has all of ledger " + ledger);
        } else if (entries.isEmpty()) {
          break;
        }
        fetched += store(entry, entries);
      }
    }
    bookie.getLedgerStorage().clearLimboState(ledger);
    return fetched;
  }

  private boolean has(long entry) throws IOException, BookieException {
    try {
      return bookie.getLedgerStorage().entryExists(ledger, entry);
    } catch (BookieException.DataUnknownException e) {
      return false;
    }
  }

  /** Empty if so many other bookies lack the entry that it cannot have been acknowledged. */
  private List<byte[]> fetch(BookieClient others, long entry) throws Exception {
    List<BookieId> peers = new ArrayList<>(metadata.getEnsembleAt(entry));
    peers.remove(self);
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    peers.forEach(peer -> ask(others, peer, entry, answers));
    int lacking = 0;
    for (int i = 0; i < peers.size(); i++) {
      Answer answer = answers.take();
      if (!answer.entries().isEmpty()) {
        return answer.entries();
      }
      lacking += answer.lacksIt() ? 1 : 0;
    }
    if (lacking <= metadata.getWriteQuorumSize() - metadata.getAckQuorumSize()) {
      throw new IOException("waiting for the other queue nodes, to catch up from them");
    }
    return List.of();
  }

  private void ask(BookieClient others, BookieId peer, long entry, BlockingQueue<Answer> answers) {
    Runnable read =
        () ->
            others.batchReadEntries(
                peer,
                ledger,
                entry,
                BATCH_ENTRIES,
                BATCH_BYTES,
                (code, id, first, list, context) -> answers.add(answer(code, entry, list)),
                null,
                BookieProtocol.FLAG_NONE);
    if (metadata.isClosed()) {
      read.run();
      return;
    }
    others.readEntry(
        peer,
        ledger,
        entry,
        (code, id, same, buffer, context) -> {
          if (code == BKException.Code.OK) {
            read.run();
          } else {
            answers.add(new Answer(code, List.of()));
          }
        },
        null,
        BookieProtocol.FLAG_DO_FENCING,
        key);
  }

  private Answer answer(int code, long first, ByteBufList list) {
    List<byte[]> entries = new ArrayList<>();
    try {
      for (int i = 0; code == BKException.Code.OK && i < list.size(); i++) {
        digest.verifyDigestAndReturnData(first + i, list.getBuffer(i).duplicate());
        entries.add(ByteBufUtil.getBytes(list.getBuffer(i)));
      }
      return new Answer(code, entries);
    } catch (BKException.BKDigestMatchException e) {
      return new Answer(e.getCode(), entries);
    }
  }

  /**
   * Stores entries through the journal, so they are durable on return. Returns how many were new.
   */
  private int store(long first, List<byte[]> entries) throws Exception {
    List<CompletableFuture<Integer>> writes = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      if (!has(first + i)) {
        CompletableFuture<Integer> write = new CompletableFuture<>();
        writes.add(write);
        bookie.recoveryAddEntry(
            Unpooled.wrappedBuffer(entries.get(i)),
            (code, id, entry, address, context) -> write.complete(code),
            null,
            key);
      }
    }
    for (CompletableFuture<Integer> write : writes) {
      if (write.get() != BKException.Code.OK) {
        throw new IOException("could not store a replica of ledger " + ledger);
      }
    }
    return writes.size();
  }
}
