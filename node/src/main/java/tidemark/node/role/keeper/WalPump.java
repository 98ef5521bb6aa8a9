package tidemark.node.role.keeper;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import tidemark.core.log.Lsn;
import tidemark.node.base.task.InjectionPoints;
import tidemark.node.io.keeper.KeeperDisk;
import tidemark.node.io.keeper.WalTap;
import tidemark.node.io.source.physical.PhysicalWalStream;

/**
 * Takes a stream's WAL to the disk, and confirms it.
 *
 * <p>Two threads take turns. The one that receives WAL syncs it, so no commit waits for a thread to
 * wake (journal/keepers.md). The other reads on meanwhile, and all that it gets shares the next
 * sync.
 */
final class WalPump {
  private final PhysicalWalStream wal;
  private final UnsyncedWal unsynced;
  private final WalTap.Inflow inflow;
  private final KeeperDisk disk;
  private final Runnable onConfirming;

  /** Guards the stream's input, and {@link #received}. */
  private final Lock reading = new ReentrantLock();

  private long received;

  /** The stream stands at {@code from}. */
  WalPump(
      PhysicalWalStream wal,
      long from,
      UnsyncedWal unsynced,
      WalTap.Inflow inflow,
      KeeperDisk disk,
      Runnable onConfirming) {
    this.wal = wal;
    received = from;
    this.unsynced = unsynced;
    this.inflow = inflow;
    this.disk = disk;
    this.onConfirming = onConfirming;
  }

  /** For two threads. Returns once the disk has the WAL up to {@code until}. */
  void takeTurns(long until) throws IOException, SQLException, InterruptedException {
    while (readUntilDue(until)) {
      for (var entry = unsynced.take(); entry.isPresent(); entry = unsynced.take()) {
        InjectionPoints.reach("keeper-before-sync");
        confirm(disk.append(entry.get().lsn(), entry.get().bytes()));
      }
    }
    while (disk.wal().end().bits() < until) {
      Thread.sleep(1);
    }
  }

  /** Returns true when this thread has to sync, and false at the end. */
  private boolean readUntilDue(long until) throws SQLException, InterruptedException {
    reading.lockInterruptibly();
    try {
      while (!unsynced.claim()) {
        if (received == until) {
          return false;
        }
        Optional<PhysicalWalStream.Piece> next = wal.next();
        if (next.isPresent()) {
          PhysicalWalStream.Piece piece = next.get();
          int length = (int) (Math.min(piece.end(), until) - received);
          unsynced.add(piece.bytes(), piece.from(), length);
          inflow.add(piece.lsn(), piece.bytes(), piece.from(), length);
          received += length;
        }
      }
      return true;
    } catch (SQLException | InterruptedException | RuntimeException e) {
      received = until; // The stream may stand amid a message, so the other thread reads no more.
      throw e;
    } finally {
      reading.unlock();
    }
  }

  /** Zero confirms nothing. */
  void confirm(Lsn synced) throws SQLException {
    if (!synced.equals(Lsn.ZERO)) {
      wal.confirm(synced);
      onConfirming.run();
    }
  }
}
