package io.stowage.worker.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CodingTurnsTest {
  @Test
  void aTurnPassesToTheSmallestExchangeThatStillWaits() {
    CodingTurns turns = new CodingTurns(1);
    IntStream.range(0, 4).forEach(_ -> assertThat(turns.request(5)).isDone());
    var large = turns.request(5);
    var impatient = turns.request(0);
    var small = turns.request(0);
    impatient.complete(false);

    turns.passOn();
    assertThat(small).isCompletedWithValue(true);
    assertThat(large).isNotDone();

    turns.passOn();
    turns.passOn();
    assertThat(large).isDone();
    assertThat(turns.request(9)).isDone();
    assertThat(turns.request(0)).isNotDone();
  }
}
