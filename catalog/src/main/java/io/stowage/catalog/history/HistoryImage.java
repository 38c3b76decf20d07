package io.stowage.catalog.history;

import static io.stowage.catalog.codec.ImageProto.RecordBlock.Log.KEYS;
import static io.stowage.catalog.codec.ImageProto.RecordBlock.Log.OLDER_JOBS;
import static io.stowage.catalog.codec.ImageProto.RecordBlock.Log.RECENT_JOBS;
import static io.stowage.catalog.codec.ImageProto.RecordBlock.Log.REFUSED_JOBS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ImageProto.RecordBlock.Log;
import java.util.List;
import java.util.stream.Stream;

/**
 * The job history and the idempotency keys as a part of a snapshot. Their compressed blocks are
 * copied as they are, without decoding.
 */
public final class HistoryImage {
  public static final HistoryImage EMPTY = new Reader().image();

  final JobHistory.View jobs;
  final RecordLogImage<KeyUse> keys;

  private HistoryImage(JobHistory.View jobs, RecordLogImage<KeyUse> keys) {
    this.jobs = jobs;
    this.keys = keys;
  }

  public static HistoryImage of(JobHistory history, JobKeys keys) {
    return new HistoryImage(history.view(), keys.image());
  }

  public Stream<ImageProto.RecordBlock> toMessages() {
    return Streams.concat(
        jobs.older.toMessages(OLDER_JOBS),
        jobs.recent.toMessages(RECENT_JOBS),
        jobs.refused.toMessages(REFUSED_JOBS),
        keys.toMessages(KEYS));
  }

  /** Collects the messages of an image, one at a time. */
  public static final class Reader {
    private final ListMultimap<Log, RecordBlock> sealed = ArrayListMultimap.create();
    private final ListMultimap<Log, RecordBlock> tails = ArrayListMultimap.create();

    public void add(ImageProto.RecordBlock message) {
      (message.getTail() ? tails : sealed).put(message.getLog(), RecordBlock.fromMessage(message));
    }

    public HistoryImage image() {
      return new HistoryImage(
          new JobHistory.View(
              log(OLDER_JOBS, JobTags.SCHEMA),
              log(RECENT_JOBS, JobTags.SCHEMA),
              log(REFUSED_JOBS, JobTags.SCHEMA)),
          log(KEYS, JobKeys.SCHEMA));
    }

    private <T> RecordLogImage<T> log(Log log, RecordSchema<T> schema) {
      return new RecordLogImage<>(
          schema,
          List.copyOf(sealed.get(log)),
          tails.get(log).stream()
              .flatMap(block -> block.read(schema, _ -> true).stream())
              .toList());
    }
  }
}
