package tidemark.node.io.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

class UnsentFramesTest {
  @Test
  void parkedFramesLeaveMemoryAndComeBackInOrder(@TempDir Path folder) throws IOException {
    SpillArea spillArea = new SpillArea(folder, 0);
    try (UnsentFrames backlog = new UnsentFrames(spillArea)) {
      WeakReference<Frame> first = add(backlog, 0);
      add(backlog, 1);
      backlog.spill();
      add(backlog, 2);
      System.gc();
      assertThat(first.get()).isNull();
      assertThat(spillArea.bytes()).isPositive();
      assertThat(backlog.take().body()).containsExactly(0);
      backlog.spill();
      add(backlog, 3);

      assertThat(rest(backlog)).containsExactly(1, 2, 3);
      add(backlog, 4);
      backlog.spill();
      assertThat(folder).isEmptyDirectory();
      assertThat(rest(backlog)).containsExactly(4);
      assertThat(spillArea.bytes()).isZero();
    }
  }

  @Test
  void framesThatCannotBeParkedAreKept(@TempDir Path folder) throws IOException {
    try (UnsentFrames backlog = new UnsentFrames(new SpillArea(folder.resolve("missing"), 0))) {
      add(backlog, 0);
      backlog.spill();

      assertThat(rest(backlog)).containsExactly(0);
    }
  }

  @Test
  void noFrameIsParkedInTheBookiesReserve(@TempDir Path folder) throws IOException {
    SpillArea spillArea = new SpillArea(folder, folder.toFile().getTotalSpace());
    try (UnsentFrames backlog = new UnsentFrames(spillArea)) {
      add(backlog, 0);
      backlog.spill();

      assertThat(spillArea.bytes()).isZero();
      assertThat(rest(backlog)).containsExactly(0);
    }
  }

  private static WeakReference<Frame> add(UnsentFrames backlog, int number) {
    Frame frame =
        new Frame(
            0,
            1,
            false,
            QueueOffset.start(TimedLsn.ZERO),
            TimedLsn.ZERO,
            false,
            new byte[] {(byte) number});
    backlog.add(frame);
    return new WeakReference<>(frame);
  }

  private static List<Integer> rest(UnsentFrames backlog) throws IOException {
    List<Integer> numbers = new ArrayList<>();
    while (!backlog.isEmpty()) {
      numbers.add((int) backlog.take().body()[0]);
    }
    return numbers;
  }
}
