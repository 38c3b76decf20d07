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
import java.util.ArrayList;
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
