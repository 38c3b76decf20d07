package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryAdmissionTest {
  private final MemoryAdmission memoryAdmission =
      new MemoryAdmission(new AdmissionCapacity(10, 1000));

  private static List<Boolean> granted(MemoryAdmission.MemoryClaim... claims) {
    return Stream.of(claims).map(MemoryAdmission.MemoryClaim::isGranted).toList();
  }

  @Test
  void heavyJobsRunTogetherAsFarAsTheyFit() {
    MemoryAdmission.MemoryClaim first = memoryAdmission.claim(500);
    MemoryAdmission.MemoryClaim second = memoryAdmission.claim(500);
    MemoryAdmission.MemoryClaim third = memoryAdmission.claim(101);
    assertThat(granted(first, second, third)).containsExactly(true, true, false);
    first.close();
    assertThat(third.isGranted()).isTrue();
  }

  @Test
  void aJobTooLargeForAllRunsWithoutOtherHeavyOnesAndIsNotOvertaken() {
    MemoryAdmission.MemoryClaim before = memoryAdmission.claim(200);
    MemoryAdmission.MemoryClaim giant = memoryAdmission.claim(Long.MAX_VALUE);
    MemoryAdmission.MemoryClaim after = memoryAdmission.claim(200);
    assertThat(granted(before, giant, after)).containsExactly(true, false, false);
    before.close();
    assertThat(granted(giant, after)).containsExactly(true, false);
    giant.close();
    assertThat(after.isGranted()).isTrue();
  }

  @Test
  void lightJobsNeitherWaitForAHeavyOneNorKeepItOut() {
    MemoryAdmission.MemoryClaim before = memoryAdmission.claim(100);
    MemoryAdmission.MemoryClaim giant = memoryAdmission.claim(5000);
    assertThat(granted(before, giant, memoryAdmission.claim(200), memoryAdmission.claim(100)))
        .containsExactly(true, true, false, true);
  }

  @Test
  void aJobThatGivesUpItsWaitLetsTheNextOneIn() {
    memoryAdmission.claim(600);
    MemoryAdmission.MemoryClaim impatient = memoryAdmission.claim(600);
    MemoryAdmission.MemoryClaim next = memoryAdmission.claim(400);
    impatient.close();
    assertThat(granted(impatient, next)).containsExactly(false, true);
  }

  @Test
  void memoryClaimedWithoutWaitingCountsAndCapacityFollowsTheCluster() {
    memoryAdmission.claim(600);
    MemoryAdmission.MemoryClaim seized = memoryAdmission.claimWithoutWaiting(600);
    MemoryAdmission.MemoryClaim next = memoryAdmission.claim(300);
    assertThat(granted(seized, next)).containsExactly(true, false);
    memoryAdmission.resize(new AdmissionCapacity(10, 1500));
    assertThat(next.isGranted()).isTrue();
  }
}
