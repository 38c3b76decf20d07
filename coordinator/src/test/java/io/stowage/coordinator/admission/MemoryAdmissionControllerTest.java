package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryAdmissionControllerTest {
  private final MemoryAdmissionController memoryAdmission =
      new MemoryAdmissionController(new AdmissionCapacity(10, 1000));

  private static List<Boolean> granted(MemoryAdmissionController.MemoryClaim... claims) {
    return Stream.of(claims).map(MemoryAdmissionController.MemoryClaim::isGranted).toList();
  }

  @Test
  void heavyJobsRunTogetherAsFarAsTheyFit() {
    MemoryAdmissionController.MemoryClaim first = memoryAdmission.claim(500);
    MemoryAdmissionController.MemoryClaim second = memoryAdmission.claim(500);
    MemoryAdmissionController.MemoryClaim third = memoryAdmission.claim(101);
    assertThat(granted(first, second, third)).containsExactly(true, true, false);
    first.close();
    assertThat(third.isGranted()).isTrue();
  }

  @Test
  void aJobTooLargeForAllRunsWithoutOtherHeavyOnesAndIsNotOvertaken() {
    MemoryAdmissionController.MemoryClaim before = memoryAdmission.claim(200);
    MemoryAdmissionController.MemoryClaim giant = memoryAdmission.claim(Long.MAX_VALUE);
    MemoryAdmissionController.MemoryClaim after = memoryAdmission.claim(200);
    assertThat(granted(before, giant, after)).containsExactly(true, false, false);
    before.close();
    assertThat(granted(giant, after)).containsExactly(true, false);
    giant.close();
    assertThat(after.isGranted()).isTrue();
  }

  @Test
  void lightJobsNeitherWaitForAHeavyOneNorKeepItOut() {
    MemoryAdmissionController.MemoryClaim before = memoryAdmission.claim(100);
    MemoryAdmissionController.MemoryClaim giant = memoryAdmission.claim(5000);
    assertThat(granted(before, giant, memoryAdmission.claim(200), memoryAdmission.claim(100)))
        .containsExactly(true, true, false, true);
  }

  @Test
  void aJobThatGivesUpItsWaitLetsTheNextOneIn() {
    memoryAdmission.claim(600);
    MemoryAdmissionController.MemoryClaim impatient = memoryAdmission.claim(600);
    MemoryAdmissionController.MemoryClaim next = memoryAdmission.claim(400);
    impatient.close();
    assertThat(granted(impatient, next)).containsExactly(false, true);
  }

  @Test
  void memoryClaimedWithoutWaitingCountsAndCapacityFollowsTheCluster() {
    memoryAdmission.claim(600);
    MemoryAdmissionController.MemoryClaim seized = memoryAdmission.claimWithoutWaiting(600);
    MemoryAdmissionController.MemoryClaim next = memoryAdmission.claim(300);
    assertThat(granted(seized, next)).containsExactly(true, false);
    memoryAdmission.resize(new AdmissionCapacity(10, 1500));
    assertThat(next.isGranted()).isTrue();
  }
}
