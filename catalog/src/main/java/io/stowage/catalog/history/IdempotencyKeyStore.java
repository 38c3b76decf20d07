package io.stowage.catalog.history;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.catalog.time.Expiry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Stores the idempotency keys of the jobs that ended in the last 24 hours. */
public final class IdempotencyKeyStore {
  public static final long LIFE_MS = Duration.ofHours(24).toMillis();

  /** An expired key is ignored at once, but takes room and is counted for up to this long. */
  private static final long SWEEP_MS = Duration.ofMinutes(1).toMillis();

  private static final int DIGEST_BYTES = 16;
  private static final int USER_TAG = 1;
  private static final int EXTRA_BYTES_TAG = 2;

  static final RecordLogSchema<IdempotencyKeyRecord> SCHEMA =
      new RecordLogSchema<>(
          new ProtoCodec<>(
              IdempotencyKeyRecord.class, ImageProto.IdempotencyKeyRecord.getDefaultInstance()),
          IdempotencyKeyRecord::expiresAt,
          List.of(
              use -> tagOf(use.key()),
              use -> Long.hashCode(use.userSince()),
              use -> use.fingerprint().extraBytes()));

  private final CompressedRecordLog<IdempotencyKeyRecord> log;
  private final Multiset<Integer> byUser = HashMultiset.create();
  private final Multiset<Integer> extraBytesByUser = HashMultiset.create();
  private long sweptUpTo = Long.MIN_VALUE;

  public IdempotencyKeyStore(JobHistoryImage image) {
    log = new CompressedRecordLog<>(image.keys, this::countExtraBytes);
    image.keys.tags(USER_TAG).forEach(byUser::add);
  }

  /**
   * Returns a digest of the submission's user and key, if it has a key. A later user of the same
   * name gets different digests.
   */
  public static Optional<ByteString> digest(JobSubmission submission) {
    return submission.key().map(key -> digest(submission.userSince(), key));
  }

  public static ByteString digest(long userSince, String key) {
    HashCode hash = Hashing.sha256().newHasher().putLong(userSince).putUnencodedChars(key).hash();
    return ByteString.copyFrom(hash.asBytes(), 0, DIGEST_BYTES);
  }

  public int size() {
    return log.size();
  }

  /** The size of the names, types and row counts that the keys keep, but for the latest few. */
  public int extraBytes() {
    return extraBytesByUser.size();
  }

  public int extraBytesOf(long userSince) {
    return extraBytesByUser.count(Long.hashCode(userSince));
  }

  public int countOf(long userSince) {
    return byUser.count(Long.hashCode(userSince));
  }

  public Optional<IdempotencyKeyRecord> find(ByteString key, CatalogTime now) {
    return log.findLatest(
        tagOf(key), use -> use.key().equals(key) && !new Expiry(use.expiresAt()).hasPassedAt(now));
  }

  /** Records the key of a job that has just ended. */
  public void add(ByteString key, JobRecord job, CatalogTime now) {
    JobSubmission submission = job.submission();
    log.append(
        new IdempotencyKeyRecord(
            key,
            submission.userSince(),
            submission.fingerprint().withResults(List.of()),
            job.id(),
            job.state(),
            job.failure().map(JobFailure::state),
            job.metrics().outputRows(),
            Expiry.after(now, Duration.ofMillis(LIFE_MS)).millis()));
    byUser.add(Long.hashCode(submission.userSince()));
  }

  /** Removes expired keys. */
  public void sweep(CatalogTime now) {
    long cutoff = now.earliest() - Math.floorMod(now.earliest(), SWEEP_MS);
    if (cutoff != sweptUpTo) {
      sweptUpTo = cutoff;
      log.removeRanksBelow(cutoff, USER_TAG).forEach(byUser::remove);
    }
  }

  CompressedRecordLogImage<IdempotencyKeyRecord> image() {
    return log.image();
  }

  private void countExtraBytes(CompressedRecordBlock block, int sign) {
    for (int position = 0; position < block.size(); position++) {
      int user = block.tag(position, USER_TAG);
      int bytes = sign * block.tag(position, EXTRA_BYTES_TAG);
      extraBytesByUser.setCount(user, extraBytesByUser.count(user) + bytes);
    }
  }

  private static int tagOf(ByteString key) {
    return key.asReadOnlyByteBuffer().getInt();
  }
}
