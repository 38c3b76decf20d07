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
import java.util.List;
import java.util.stream.Stream;

/**
 * The job history and the idempotency keys as a part of a snapshot. Their compressed blocks are
 * copied as they are, without decoding.
 */
public final class JobHistoryImage {
  public static final JobHistoryImage EMPTY = new Reader().image();

  final JobHistory.View jobs;
  final CompressedRecordLogImage<IdempotencyKeyRecord> keys;

  private JobHistoryImage(
      JobHistory.View jobs, CompressedRecordLogImage<IdempotencyKeyRecord> keys) {
    this.jobs = jobs;
    this.keys = keys;
  }

  public static JobHistoryImage of(JobHistory history, IdempotencyKeyStore keys) {
    return new JobHistoryImage(history.view(), keys.image());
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
          log(KEYS, IdempotencyKeyStore.SCHEMA));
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
