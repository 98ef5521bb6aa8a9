package tidemark.node.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.log.Frame;
import tidemark.core.log.Moment;
import tidemark.core.log.Offset;

class UnsentTest {
  @Test
  void parkedFramesLeaveMemoryAndComeBackInOrder(@TempDir Path folder) throws IOException {
    Parking parking = new Parking(folder);
    try (Unsent backlog = new Unsent(parking)) {
      WeakReference<Frame> first = add(backlog, 0);
      add(backlog, 1);
      backlog.park();
      add(backlog, 2);
      System.gc();
      assertThat(first.get()).isNull();
      assertThat(parking.bytes()).isPositive();
      assertThat(backlog.take().body()).containsExactly(0);
      backlog.park();
      add(backlog, 3);

      assertThat(rest(backlog)).containsExactly(1, 2, 3);
      add(backlog, 4);
      backlog.park();
      assertThat(folder).isEmptyDirectory();
      assertThat(rest(backlog)).containsExactly(4);
      assertThat(parking.bytes()).isZero();
    }
  }

  @Test
  void framesThatCannotBeParkedAreKept(@TempDir Path folder) throws IOException {
    try (Unsent backlog = new Unsent(new Parking(folder.resolve("missing")))) {
      add(backlog, 0);
      backlog.park();

      assertThat(rest(backlog)).containsExactly(0);
    }
  }

  private static WeakReference<Frame> add(Unsent backlog, int number) {
    Frame frame =
        new Frame(0, 1, Offset.start(Moment.ZERO), Moment.ZERO, false, new byte[] {(byte) number});
    backlog.add(frame);
    return new WeakReference<>(frame);
  }

  private static List<Integer> rest(Unsent backlog) throws IOException {
    List<Integer> numbers = new ArrayList<>();
    while (!backlog.isEmpty()) {
      numbers.add((int) backlog.take().body()[0]);
    }
    return numbers;
  }
}
