package tidemark.node.embedded.bookkeeper;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.bookie.storage.ldb.KeyValueStorage;
import org.apache.bookkeeper.bookie.storage.ldb.KeyValueStorageFactory;
import org.apache.bookkeeper.bookie.storage.ldb.KeyValueStorageRocksDB;

/**
 * Works around a leak in BookKeeper, whose storage opens two RocksDB indexes. If the disk fills
 * between them it forgets the first, which then stays locked for as long as the process lives. Only
 * a private factory ever sees that index, so this replaces the factory.
 */
final class IndexOpener {
  interface Opening {
    void open() throws IOException;
  }

  private IndexOpener() {}

  /** If the opening fails, closes the indexes that it had opened. */
  static synchronized void allOrNone(Opening opening) throws IOException {
    List<KeyValueStorage> opened = new ArrayList<>();
    setFactory(
        (folder, name, kind, settings) -> {
          KeyValueStorage index = new KeyValueStorageRocksDB(folder, name, kind, settings);
          opened.add(index);
          return index;
        });
    try {
      opening.open();
    } catch (IOException e) {
      for (KeyValueStorage index : opened) {
        index.close();
      }
      throw e;
    }
  }

  private static void setFactory(KeyValueStorageFactory factory) {
    try {
      Field field = KeyValueStorageRocksDB.class.getDeclaredField("factory");
      field.setAccessible(true);
      field.set(null, factory);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of BookKeeper opens its indexes another way", e);
    }
  }
}
