package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryAdmissionControllerTest {
  private long nanos;
  private final MemoryAdmissionController memoryAdmission =
      new MemoryAdmissionController(new AdmissionCapacity(10, 1000), () -> nanos);

  private static List<Boolean> granted(MemoryAdmissionController.MemoryClaim... claims) {
    return Stream.of(claims).map(MemoryAdmissionController.MemoryClaim::isGranted).toList();
  }

  @Test
  void anEndlessJobThatClaimsEverythingDelaysOtherUsersOnlyForAWhile() {
    var _ = memoryAdmission.claim("ann", Long.MAX_VALUE);
    MemoryAdmissionController.MemoryClaim own = memoryAdmission.claim("ann", 500);
    MemoryAdmissionController.MemoryClaim bob = memoryAdmission.claim("bob", Long.MAX_VALUE);
    MemoryAdmissionController.MemoryClaim eve = memoryAdmission.claim("eve", 500);
    assertThat(granted(own, bob, eve)).containsExactly(false, false, false);
    nanos += 5_000_000_000L;
    memoryAdmission.resize(new AdmissionCapacity(10, 1000));
    assertThat(granted(own, bob, eve)).containsExactly(false, true, false);
    nanos += 1000_000_000_000L;
    memoryAdmission.resize(new AdmissionCapacity(10, 1000));
    assertThat(granted(own, bob, eve)).containsExactly(false, true, true);
  }

  @Test
  void heavyJobsRunTogetherAsFarAsTheyFit() {
    MemoryAdmissionController.MemoryClaim first = memoryAdmission.claim("ann", 500);
    MemoryAdmissionController.MemoryClaim second = memoryAdmission.claim("ann", 500);
    MemoryAdmissionController.MemoryClaim third = memoryAdmission.claim("ann", 101);
    assertThat(granted(first, second, third)).containsExactly(true, true, false);
    first.close();
    assertThat(third.isGranted()).isTrue();
  }

  @Test
  void aJobTooLargeForAllRunsWithoutOtherHeavyOnesAndIsNotOvertaken() {
    MemoryAdmissionController.MemoryClaim before = memoryAdmission.claim("ann", 200);
    MemoryAdmissionController.MemoryClaim giant = memoryAdmission.claim("ann", Long.MAX_VALUE);
    MemoryAdmissionController.MemoryClaim after = memoryAdmission.claim("ann", 200);
    assertThat(granted(before, giant, after)).containsExactly(true, false, false);
    before.close();
    assertThat(granted(giant, after)).containsExactly(true, false);
    giant.close();
    assertThat(after.isGranted()).isTrue();
  }

  @Test
  void oneUsersWaitingJobDoesNotKeepAnotherUserFromFreeMemory() {
    var endless = memoryAdmission.claim("ann", 600);
    var second = memoryAdmission.claim("ann", 600);
    assertThat(granted(endless, second, memoryAdmission.claim("bob", 300)))
        .containsExactly(true, false, true);
  }

  @Test
  void aUserIsOvertakenOnlyWhileRunningAHeavyJob() {
    var first = memoryAdmission.claim("ann", 600);
    var giant = memoryAdmission.claim("ann", Long.MAX_VALUE);
    var overtaking = memoryAdmission.claim("bob", 200);
    first.close();
    var late = memoryAdmission.claim("cat", 200);
    assertThat(granted(giant, overtaking, late)).containsExactly(false, true, false);
    overtaking.close();
    assertThat(granted(giant, late)).containsExactly(true, false);
  }

  @Test
  void lightJobsNeitherWaitForAHeavyOneNorKeepItOut() {
    MemoryAdmissionController.MemoryClaim before = memoryAdmission.claim("ann", 100);
    MemoryAdmissionController.MemoryClaim giant = memoryAdmission.claim("ann", 5000);
    assertThat(
            granted(
                before,
                giant,
                memoryAdmission.claim("ann", 200),
                memoryAdmission.claim("ann", 100)))
        .containsExactly(true, true, false, true);
  }

  @Test
  void aJobThatGivesUpItsWaitLetsTheNextOneIn() {
    memoryAdmission.claim("ann", 600);
    MemoryAdmissionController.MemoryClaim impatient = memoryAdmission.claim("ann", 600);
    MemoryAdmissionController.MemoryClaim next = memoryAdmission.claim("ann", 400);
    impatient.close();
    assertThat(granted(impatient, next)).containsExactly(false, true);
  }

  @Test
  void memoryClaimedWithoutWaitingCountsAndCapacityFollowsTheCluster() {
    memoryAdmission.claim("ann", 600);
    MemoryAdmissionController.MemoryClaim seized = memoryAdmission.claimWithoutWaiting("ann", 600);
    MemoryAdmissionController.MemoryClaim next = memoryAdmission.claim("ann", 300);
    assertThat(granted(seized, next)).containsExactly(true, false);
    memoryAdmission.resize(new AdmissionCapacity(10, 1500));
    assertThat(next.isGranted()).isTrue();
  }
}
