package io.stowage.catalog.history;

import com.google.common.primitives.Ints;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RecordsProto;
import io.stowage.catalog.history.CompressedRecordLogImage.Condition;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Defines the tags by which the history can select jobs without decoding them: hashes of the token,
 * key, user, target and state, and the minute of submission.
 */
final class JobSearchTags {
  private static final int KEY = 1;
  private static final int USER = 2;
  private static final int TARGET = 3;
  private static final int STATE = 4;
  private static final int MINUTE = 5;

  static final RecordLogSchema<JobRecord> SCHEMA =
      new RecordLogSchema<>(
          new ProtoCodec<>(JobRecord.class, RecordsProto.JobRecord.getDefaultInstance()),
          JobRecord::id,
          List.of(
              job -> of(job.submission().token()),
              job -> of(job.submission().key().orElse("")),
              job -> of(job.submission().user()),
              job -> of(job.target().orElse("")),
              job -> of(job.state()),
              job -> minute(job.submittedAt())));

  private JobSearchTags() {}

  /**
   * Hashes a value. Java specifies a string's hash code, so it can be stored. The multiplier
   * spreads similar strings over the index.
   */
  static int of(Object value) {
    return value.toString().hashCode() * 0x9E3779B9;
  }

  /**
   * Returns conditions on tags that every job passing the filter meets. A few other jobs may meet
   * them too.
   */
  static List<Condition> conditions(JobFilter filter) {
    List<Condition> conditions = new ArrayList<>();
    addAmong(KEY, filter.keys(), conditions);
    addAmong(TARGET, filter.targets(), conditions);
    addAmong(USER, filter.users(), conditions);
    addAmong(STATE, filter.states(), conditions);
    int from = minute(filter.submitted().min());
    int to = minute(filter.submitted().max());
    conditions.add(new Condition(MINUTE, tag -> tag >= from && tag <= to));
    return conditions;
  }

  private static void addAmong(int column, List<?> values, List<Condition> conditions) {
    int[] tags = values.stream().mapToInt(JobSearchTags::of).toArray();
    if (tags.length > 0) {
      conditions.add(new Condition(column, tag -> Ints.contains(tags, tag)));
    }
  }

  private static int minute(long millis) {
    return Ints.saturatedCast(TimeUnit.MILLISECONDS.toMinutes(millis));
  }
}
