package io.stowage.catalog.state;

import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.schema.ObjectIds;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The live attempts, each of which pins the versions that it reads. */
final class AttemptRegistry {
  private final SortedMap<Long, JobAttempt> liveAttempts = new TreeMap<>();
  private final TableMetadataStore tables;
  private final JobRecordStore jobStore;
  private final GarbageHintLog garbageHints;
  private final StagedFileStore stagedFiles;

  AttemptRegistry(CatalogStores stores) {
    tables = stores.tables();
    jobStore = stores.jobStore();
    garbageHints = stores.garbageHints();
    stagedFiles = stores.stagedFiles();
    jobStore.unfinished().forEach(job -> job.liveAttempt().ifPresent(this::open));
  }

  /** A read-only view of the live attempts, by number. */
  SortedMap<Long, JobAttempt> liveAttempts() {
    return Collections.unmodifiableSortedMap(liveAttempts);
  }

  /** Has the live attempts of an older cluster version hold the ids that these names were given. */
  void pinByIds(Map<String, Long> ids) {
    for (JobRecord job : List.copyOf(jobStore.unfinished())) {
      job.liveAttempt()
          .map(
              live ->
                  live.withInputs(
                      live.inputs().stream()
                          .map(
                              old ->
                                  new JobAttempt.PinnedInput(
                                      old.table(),
                                      old.dataVersion(),
                                      ids.getOrDefault(old.table(), ObjectIds.NONE)))
                          .toList()))
          .ifPresent(
              live -> {
                liveAttempts.put(live.number(), live);
                jobStore.update(job.withAttempt(live));
              });
    }
  }

  void open(JobAttempt attempt) {
    liveAttempts.put(attempt.number(), attempt);
    attempt.inputs().forEach(input -> tables.pin(input.key(), attempt.number()));
  }

  void close(JobAttempt attempt) {
    liveAttempts.remove(attempt.number());
    stagedFiles.remove(attempt.number());
    if (attempt.target().isPresent() && !tables.replicas().hasFilesOf(attempt.number())) {
      garbageHints.add(attempt.number());
    }
    attempt.inputs().forEach(input -> tables.unpin(input.key(), attempt.number()));
  }
}
