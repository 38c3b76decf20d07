package io.stowage.coordinator.catalogclient;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Before cluster version 5 the catalog keeps and compares only a fingerprint's text and values. The
 * context and the declared types then go into the job's settings, which the release before stores
 * and ignores, and the coordinator compares them for as long as the history has the job.
 */
final class VersionFourFingerprint {
  private static final String SETTING = "key_context";

  private VersionFourFingerprint() {}

  /** The same submission, with no field that is new in version 5. */
  static JobSubmission applyTo(JobSubmission job) {
    SubmissionFingerprint whole = job.fingerprint();
    if (whole.context().isEmpty()) {
      return job;
    }
    Map<String, String> settings = new HashMap<>(job.settings());
    settings.put(
        SETTING,
        Joiner.on(':')
            .join(
                whole.context().get(),
                whole.declaredPositions(),
                whole.declaredTypes(),
                whole.searchPaths(),
                whole.viewReadsPath()));
    return new JobSubmission(
        job.token(),
        job.coordinator(),
        job.key(),
        new SubmissionFingerprint(
            whole.statement(),
            whole.dataByValues().or(whole::data),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            Map.of(),
            0,
            0,
            0,
            false),
        job.user(),
        job.userSince(),
        job.text(),
        job.parameters(),
        job.abridged(),
        settings,
        job.target(),
        job.scope());
  }

  /** Throws if the catalog has taken a submission for a repeat only for lack of those parts. */
  static void requireRepeat(JobRecord first, JobSubmission later) {
    String kept = first.submission().settings().get(SETTING);
    if (kept != null) {
      List<String> parts = Splitter.on(':').splitToList(kept);
      SubmissionFingerprint own = later.fingerprint();
      new SubmissionFingerprint(
              own.statement(),
              own.data(),
              own.dataByValues(),
              Optional.of(parts.get(0)),
              List.of(),
              Map.of(),
              Integer.parseInt(parts.get(1)),
              Integer.parseInt(parts.get(2)),
              Integer.parseInt(parts.get(3)),
              Boolean.parseBoolean(parts.get(4)))
          .requireRepeatedBy(own, later.key().orElseThrow(), first.id());
    }
  }
}
