package io.stowage.catalog.history;

import static io.stowage.catalog.codec.ImageProto.CompressedRecordBlock.Log.KEYS;
import static io.stowage.catalog.codec.ImageProto.CompressedRecordBlock.Log.OLDER_JOBS;
import static io.stowage.catalog.codec.ImageProto.CompressedRecordBlock.Log.RECENT_JOBS;
import static io.stowage.catalog.codec.ImageProto.CompressedRecordBlock.Log.REFUSED_JOBS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ImageProto.CompressedRecordBlock.Log;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The job history, the idempotency keys and their results as a part of a snapshot. Their compressed
 * blocks are copied as they are, without decoding.
 */
public final class JobHistoryImage {
  public static final JobHistoryImage EMPTY = new Reader().image();

  private static final ProtoCodec<KeptResultStore.KeptJobResults, ImageProto.KeptJobResults>
      RESULTS =
          new ProtoCodec<>(
              KeptResultStore.KeptJobResults.class, ImageProto.KeptJobResults.getDefaultInstance());

  final JobHistory.View jobs;
  final CompressedRecordLogImage<IdempotencyKeyRecord> keys;

  final List<KeptResultStore.KeptJobResults> results;

  private JobHistoryImage(
      JobHistory.View jobs,
      CompressedRecordLogImage<IdempotencyKeyRecord> keys,
      List<KeptResultStore.KeptJobResults> results) {
    this.jobs = jobs;
    this.keys = keys;
    this.results = results;
  }

  public static JobHistoryImage of(
      JobHistory history, IdempotencyKeyStore keys, KeptResultStore results) {
    return new JobHistoryImage(history.view(), keys.image(), results.image());
  }

  /** This history, and then what another has of the jobs after {@code lastJob}. */
  public JobHistoryImage followedBy(JobHistoryImage later, long lastJob) {
    var allJobs = new JobHistory(this);
    later
        .jobs
        .select(
            JobFilter.ALL.withIdsIn(new JobFilter.Range(lastJob + 1, Long.MAX_VALUE)),
            Integer.MAX_VALUE,
            false)
        .sorted(Comparator.comparingLong(JobRecord::id))
        .forEach(allJobs::add);
    var allKeys = new CompressedRecordLog<>(keys);
    later
        .keys
        .select(Long.MIN_VALUE, Long.MAX_VALUE, List.of(), Integer.MAX_VALUE, false)
        .filter(key -> key.job() > lastJob)
        .sorted(Comparator.comparingLong(IdempotencyKeyRecord::job))
        .forEach(allKeys::append);
    return new JobHistoryImage(
        allJobs.view(),
        allKeys.image(),
        Stream.concat(results.stream(), later.results.stream().filter(kept -> kept.job() > lastJob))
            .toList());
  }

  public boolean hasJobs() {
    return jobs.select(JobFilter.ALL, 1, true).findAny().isPresent();
  }

  public Stream<ImageProto.KeptJobResults> resultMessages() {
    return results.stream().map(RESULTS::toMessage);
  }

  public Stream<ImageProto.CompressedRecordBlock> toMessages() {
    return Streams.concat(
        jobs.older.toMessages(OLDER_JOBS),
        jobs.recent.toMessages(RECENT_JOBS),
        jobs.refused.toMessages(REFUSED_JOBS),
        keys.toMessages(KEYS));
  }

  /** Collects the messages of an image, one at a time. */
  public static final class Reader {
    private final ListMultimap<Log, CompressedRecordBlock> sealed = ArrayListMultimap.create();
    private final ListMultimap<Log, CompressedRecordBlock> tails = ArrayListMultimap.create();

    private final List<KeptResultStore.KeptJobResults> results = new ArrayList<>();

    public void add(ImageProto.KeptJobResults message) {
      results.add(RESULTS.fromMessage(message));
    }

    public void add(ImageProto.CompressedRecordBlock message) {
      (message.getTail() ? tails : sealed)
          .put(message.getLog(), CompressedRecordBlock.fromMessage(message));
    }

    public JobHistoryImage image() {
      return new JobHistoryImage(
          new JobHistory.View(
              log(OLDER_JOBS, JobSearchTags.SCHEMA),
              log(RECENT_JOBS, JobSearchTags.SCHEMA),
              log(REFUSED_JOBS, JobSearchTags.SCHEMA)),
          log(KEYS, IdempotencyKeyStore.SCHEMA),
          List.copyOf(results));
    }

    private <T> CompressedRecordLogImage<T> log(Log log, RecordLogSchema<T> schema) {
      return new CompressedRecordLogImage<>(
          schema,
          List.copyOf(sealed.get(log)),
          tails.get(log).stream()
              .flatMap(block -> block.read(schema, _ -> true).stream())
              .toList());
    }
  }
}
