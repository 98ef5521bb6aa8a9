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

class MessageSpoolTest {
  private final Random random = new Random(1);
  private final List<byte[]> messages =
      IntStream.of(600, 300, 200, 1, 200_000, 0, 70_000, 5).mapToObj(this::message).toList();

  @TempDir Path folder;

  @Test
  void messagesComeBackInOrderFromMemoryAndFromAFileThatHasNoName() throws IOException {
    try (MessageSpool spool = filled(1 << 20, folder)) {
      assertThat(folder).isEmptyDirectory();
      assertThat(spool.rewind()).isTrue();
      for (byte[] message : messages) {
        assertThat(spool.take().orElseThrow()).isEqualTo(message);
      }
      assertThat(spool.take()).isEmpty();
      assertThat(spool.take()).isEmpty();
    }
  }

  @Test
  void itGivesUpBeyondItsBoundOrWithoutADisk() {
    assertThat(filled(100_000, folder).rewind()).isFalse();
    assertThat(filled(1 << 20, folder.resolve("missing")).rewind()).isFalse();
  }

  @Test
  void closingItIsNotTakenForItsEnd() throws IOException {
    MessageSpool spool = filled(1 << 20, folder);
    spool.rewind();
    spool.take();
    spool.take();
    spool.close();
    assertThatThrownBy(spool::take).isInstanceOf(IOException.class);
  }

  private MessageSpool filled(long allBytes, Path where) {
    MessageSpool spool = new MessageSpool(new MessageSpool.Limits(1000, allBytes, where));
    messages.forEach(spool::add);
    return spool;
  }

  private byte[] message(int length) {
    byte[] message = new byte[length];
    random.nextBytes(message);
    return message;
  }
}
