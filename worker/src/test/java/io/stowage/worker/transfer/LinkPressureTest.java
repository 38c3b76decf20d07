package io.stowage.worker.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.protocol.link.LinkState;
import org.junit.jupiter.api.Test;

class LinkPressureTest {
  private static LinkPressure pressure(double busy, double waitingForDisk) {
    return new LinkPressure(
        new TransferScheduler(1 << 20, () -> 0), () -> busy, () -> waitingForDisk, () -> 0, 1);
  }

  @Test
  void anIdleWorkerOnAFullMachineSpendsNoTimeOnBytes() {
    var pressure =
        new LinkPressure(
            new TransferScheduler(1 << 20, () -> 0), () -> 0.2, () -> 0, () -> 0.95, 1);
    assertThat(pressure.levelFor(LinkState.LIMIT)).contains(CodingLevel.STANDARD);
    assertThat(pressure.coresAreIdle()).isFalse();
  }

  @Test
  void codingIsHardOnlyWhileBytesAreScarceAndCoresAreIdle() {
    assertThat(pressure(0.2, 0).codingLevel()).isEqualTo(CodingLevel.STANDARD);
    assertThat(pressure(0.2, 0.8).codingLevel()).isEqualTo(CodingLevel.PREDICTED);
    assertThat(pressure(1, 0.8).codingLevel()).isEqualTo(CodingLevel.STANDARD);
    assertThat(pressure(0.2, 0).levelFor(LinkState.FREE)).isEmpty();
    assertThat(pressure(0.7, 0).levelFor(LinkState.LIMIT)).contains(CodingLevel.ENTROPY);
  }
}
