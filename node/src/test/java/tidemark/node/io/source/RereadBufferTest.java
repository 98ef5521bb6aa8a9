package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RereadBufferTest {
  private final Random random = new Random(1);
  private final List<byte[]> messages =
      IntStream.of(600, 300, 200, 1, 200_000, 0, 70_000, 5).mapToObj(this::message).toList();

  @TempDir Path folder;

  @Test
  void messagesComeBackInOrderFromMemoryAndFromAFileThatHasNoName() throws IOException {
    try (RereadBuffer buffer = filled(1 << 20, folder)) {
      assertThat(folder).isEmptyDirectory();
      assertThat(buffer.rewind()).isTrue();
      for (byte[] message : messages) {
        assertThat(buffer.take().orElseThrow()).isEqualTo(message);
      }
      assertThat(buffer.take()).isEmpty();
      assertThat(buffer.take()).isEmpty();
    }
  }

  @Test
  void itGivesUpBeyondItsBoundOrWithoutADisk() {
    assertThat(filled(100_000, folder).rewind()).isFalse();
    assertThat(filled(1 << 20, folder.resolve("missing")).rewind()).isFalse();
  }

  @Test
  void closingItIsNotTakenForItsEnd() throws IOException {
    RereadBuffer buffer = filled(1 << 20, folder);
    buffer.rewind();
    buffer.take();
    buffer.take();
    buffer.close();
    assertThatThrownBy(buffer::take).isInstanceOf(IOException.class);
  }

  private RereadBuffer filled(long allBytes, Path where) {
    RereadBuffer buffer = new RereadBuffer(new RereadBuffer.Limits(1000, allBytes, where));
    messages.forEach(buffer::add);
    return buffer;
  }

  private byte[] message(int length) {
    byte[] message = new byte[length];
    random.nextBytes(message);
    return message;
  }
}
