package tidemark.node.io.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tidemark.core.capture.SpilledTexts;

/** Compressed texts in a file of the spill area, which exists only while it has any. */
public final class SpilledTextFile implements SpilledTexts, AutoCloseable {
  private final SpillArea spillArea;
  private Optional<RandomAccessFile> file = Optional.empty();
  private long texts;

  public SpilledTextFile(SpillArea spillArea) {
    this.spillArea = spillArea;
  }

  @Override
  public synchronized long add(String text) {
    try {
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      try (OutputStream out = new DeflaterOutputStream(compressed)) {
        out.write(text.getBytes(UTF_8));
      }
      if (file.isEmpty()) {
        file = Optional.of(spillArea.newFile());
      }
      RandomAccessFile out = file.get();
      long position = out.length();
      out.seek(position);
      out.writeInt(compressed.size());
      out.write(compressed.toByteArray());
      texts++;
      return position;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write in " + spillArea.folder(), e);
    }
  }

  @Override
  public synchronized String get(long number) {
    try {
      RandomAccessFile in = file.orElseThrow();
      in.seek(number);
      byte[] compressed = new byte[in.readInt()];
      in.readFully(compressed);
      try (InputStream text = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
        return new String(text.readAllBytes(), UTF_8);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read in " + spillArea.folder(), e);
    }
  }

  @Override
  public synchronized void remove(long number) {
    if (--texts == 0) {
      close();
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (file.isPresent()) {
        file.get().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      file = Optional.empty();
    }
  }
}
