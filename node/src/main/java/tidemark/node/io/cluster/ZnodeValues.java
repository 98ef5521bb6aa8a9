package tidemark.node.io.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import tidemark.node.Json;
import tidemark.node.base.task.Task;

/**
 * Values as the data of znodes: compressed JSON. ZooKeeper takes no request above a megabyte, so a
 * larger value is written in pieces first, and its znode only lists them. A piece is named by its
 * hash, so writers that overlap cannot spoil one another's.
 */
final class ZnodeValues {
  private static final int PIECE_BYTES = 512 << 10;
  private static final String PIECES = ZooKeeperSession.ROOT + Znodes.PIECES;

  /** Begins a list of pieces. Compressed data begins with another byte. */
  private static final char LIST = '+';

  private final CuratorFramework client;

  ZnodeValues(CuratorFramework client) {
    this.client = client;
  }

  /** The data for the znode at this path. Any pieces have been written when it returns. */
  byte[] encode(String path, Object value) throws Exception {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(compressed)) {
      out.write(Json.write(value).getBytes(UTF_8));
    }
    byte[] whole = compressed.toByteArray();
    if (whole.length <= PIECE_BYTES) {
      return whole;
    }
    List<String> names = new ArrayList<>();
    for (int from = 0; from < whole.length; from += PIECE_BYTES) {
      byte[] piece = Arrays.copyOfRange(whole, from, Math.min(whole.length, from + PIECE_BYTES));
      String name = Hashing.sha256().hashBytes(piece).toString();
      client
          .create()
          .orSetData()
          .creatingParentsIfNeeded()
          .forPath(folder(path) + "/" + name, piece);
      names.add(name);
    }
    return (LIST + String.join(" ", names)).getBytes(UTF_8);
  }

  <T> T decode(String path, byte[] data, Class<T> type) throws Exception {
    byte[] compressed = data[0] == LIST ? join(path, data) : data;
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      return Json.read(new String(in.readAllBytes(), UTF_8), type);
    }
  }

  private byte[] join(String path, byte[] list) throws Exception {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    for (String name : new String(list, 1, list.length - 1, UTF_8).split(" ", -1)) {
      try {
        whole.write(client.getData().forPath(folder(path) + "/" + name));
      } catch (KeeperException.NoNodeException e) {
        throw new IOException(path + " was deleted from ZooKeeper while it was being read", e);
      }
    }
    return whole.toByteArray();
  }

  /** Runs the deletion of the znode, and then deletes the pieces of all values that it has had. */
  void delete(String path, Task deletion) throws Exception {
    List<String> names;
    try {
      // Listed first, so that a deposed leader cannot take those of its successor's value.
      names = client.getChildren().forPath(folder(path));
    } catch (KeeperException.NoNodeException e) {
      deletion.run();
      return;
    }
    deletion.run();
    for (String name : names) {
      client.delete().quietly().forPath(folder(path) + "/" + name);
    }
    try {
      client.delete().quietly().forPath(folder(path));
    } catch (KeeperException.NotEmptyException e) {
      // The path has a new value already.
    }
  }

  private static String folder(String path) {
    return PIECES + "/" + path.replace('/', ':');
  }
}
