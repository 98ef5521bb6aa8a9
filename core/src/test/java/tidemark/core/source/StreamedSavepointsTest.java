package tidemark.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StreamedSavepointsTest {
  @Test
  void theOldestRolledBackSavepointIsFoundWhereverIdsWrapAround() {
    List<Integer> numbers = List.of(1, 2, 9, 10, 500, 70_000);
    for (int xid : List.of(700, Integer.MAX_VALUE - 5, -7)) {
      for (int oldest : numbers) {
        StreamedSavepoints savepoints = new StreamedSavepoints();
        numbers.forEach(number -> savepoints.streamed(new WalEvent.Context(xid, number)));
        StreamedSavepoints.Fate<RuntimeException> fate =
            subXid -> {
              assertThat(numbers).as("only its own are asked about").contains(subXid - xid);
              return subXid - xid >= oldest;
            };
        assertThat(savepoints.findRolledBack(xid, fate))
            .contains(new WalEvent.Context(xid, oldest));
        assertThat(savepoints.findRolledBack(xid, fate)).isEmpty();
        savepoints.ended(new WalEvent.Context(xid, 0));
        assertThat(savepoints.isEmpty()).isTrue();
      }
    }
  }
}
