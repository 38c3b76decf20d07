package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.time.CatalogTime;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogSequenceTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long MINUTE = 60_000;

  /** A restored catalog starts from the true time, and stops if a node knows a higher number. */
  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, 86_400_000})
  void oneWrongClockDoesNotTakeTheSequenceBeyondALaterRestore(long error) {
    var sequence = new CatalogSequence(1, 1, List.of());
    sequence.beginCommand(2, CatalogTime.exactly(NOW - MINUTE));
    long backedUp = sequence.last();

    // The leader's clock is wrong, and the third member has not answered since it restarted.
    var clocks = List.of(CatalogTime.exactly(NOW + error), CatalogTime.exactly(NOW));
    sequence.beginCommand(3, CatalogTime.agreed(clocks, 2));

    assertThat(sequence.hasSkipped(backedUp + 1)).isTrue();
    assertThat(sequence.last()).isLessThan(CatalogSequence.farBeyond(backedUp, NOW + MINUTE));
  }
}
