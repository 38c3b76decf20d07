package io.stowage.model.table;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * The digests of a set of files, one for each of some buckets. Two sets whose digests of a bucket
 * are equal have the same files in it. Neighbouring attempts share a bucket, so the jobs that are
 * running disturb only a few.
 */
public final class FileDigests {
  private static final int BUCKETS = 128;
  private static final int NEIGHBOURS = 64;

  private final long[] sums = new long[BUCKETS];

  public static FileDigests of(Collection<FileId> files) {
    var digests = new FileDigests();
    files.forEach(file -> digests.add(file.attempt(), digestOf(file), 1));
    return digests;
  }

  /** The inverse of {@link #toList}. */
  public static FileDigests fromList(List<Long> sums) {
    var digests = new FileDigests();
    Arrays.setAll(digests.sums, sums::get);
    return digests;
  }

  public static long digestOf(FileId file) {
    return Digests.extend(file.attempt(), (long) file.task() << Integer.SIZE ^ file.sequence());
  }

  /** Adds a file of this attempt, or takes it out if {@code times} is -1. */
  public void add(long attempt, long digestOfFile, int times) {
    sums[bucketOf(attempt)] += times * digestOfFile;
  }

  /** Whether the other set has the same files in this file's bucket. */
  public boolean agreesAround(FileId file, FileDigests other) {
    return sums[bucketOf(file.attempt())] == other.sums[bucketOf(file.attempt())];
  }

  public List<Long> toList() {
    return Arrays.stream(sums).boxed().toList();
  }

  private static int bucketOf(long attempt) {
    return Math.floorMod(attempt / NEIGHBOURS, BUCKETS);
  }
}
