package io.stowage.coordinator.request;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.model.type.SqlTimeZone;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Version 4 kept a job's time zone among its settings, and not in its fingerprint. */
class VersionFourKeyTest {
  private static final String TEXT = "INSERT INTO t VALUES (current_date)";
  private static final String DIGEST = JobSubmissionCodec.digestOf(TEXT);

  private static RepeatCheck keyUsedIn(String zone) {
    var sent =
        new SubmissionFingerprint(
            DIGEST,
            Optional.empty(),
            Optional.empty(),
            0,
            0,
            Map.of(),
            KeptReplies.NONE,
            false,
            Optional.empty(),
            List.of(),
            0,
            false);
    var job =
        new JobSubmission(
            "token",
            new CoordinatorId("c0", 1),
            Optional.of("key"),
            sent,
            "admin",
            0,
            TEXT,
            List.of(),
            false,
            Map.of("planner", "aware", "time_zone", zone),
            Optional.of("t"),
            Optional.empty());
    return new RepeatCheck("key", new KeyHolder(JobRecord.queued(1, job, 0), sent));
  }

  private static SubmissionFingerprint sentIn(String zone) {
    String context = KeyContext.digestOf(SqlTimeZone.ofSetting(zone), List.of());
    return SubmissionFingerprint.of(DIGEST, Optional.empty(), Optional.of(context), 0, 0, Map.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Etc/UTC", "Europe/Berlin"})
  void aSendingInTheSameZoneIsARepeatAndOneInAnotherIsInDoubt(String zone) {
    assertThatCode(() -> keyUsedIn(zone).require(sentIn(zone))).doesNotThrowAnyException();
    assertThatThrownBy(() -> keyUsedIn(zone).require(sentIn("Asia/Tokyo")))
        .hasMessageContaining("recorded too little");
  }
}
