package io.stowage.storage.objectstore;

import io.stowage.storage.objectstore.ObjectReader.ByteRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Turns the ranges that will be read into requests. Ranges that are near each other are joined, and
 * long ones are cut. Six columns of 180 kB in each of a hundred row groups become 27 requests.
 */
final class ReadAheadPlan {
  static final int REQUEST_BYTES = 4 << 20;

  /** Fetching so many needless bytes costs less than another request. */
  private static final int WIDEST_GAP = 256 << 10;

  /**
   * A stretch of wanted bytes.
   *
   * @param due when it is needed: 2.5 is halfway through the third group
   */
  record Stretch(long from, long to, double due) {}

  /** The stretches that one request fetches, in the order of the file. */
  record JoinedRequest(List<Stretch> stretches) {
    long from() {
      return stretches.getFirst().from();
    }

    long to() {
      return stretches.getLast().to();
    }

    double due() {
      return stretches.stream().mapToDouble(Stretch::due).min().orElseThrow();
    }
  }

  private ReadAheadPlan() {}

  /** Requests that do not overlap, in the order in which they are needed. */
  static List<JoinedRequest> of(List<List<ByteRange>> groups, long size) {
    List<Stretch> ranges = new ArrayList<>();
    for (int group = 0; group < groups.size(); group++) {
      for (ByteRange range : groups.get(group)) {
        ranges.add(new Stretch(range.from(), range.to(), group));
      }
    }
    ranges.sort(Comparator.comparingLong(Stretch::from));
    List<JoinedRequest> requests = new ArrayList<>();
    for (Stretch range : ranges) {
      // A damaged footer may name any bytes.
      if (range.to() > size || range.from() < (requests.isEmpty() ? 0 : requests.getLast().to())) {
        continue;
      }
      for (long from = range.from(); from < range.to(); from += REQUEST_BYTES) {
        long to = Math.min(range.to(), from + REQUEST_BYTES);
        if (requests.isEmpty()
            || from - requests.getLast().to() > WIDEST_GAP
            || to - requests.getLast().from() > REQUEST_BYTES) {
          requests.add(new JoinedRequest(new ArrayList<>()));
        }
        double due = range.due() + (double) (from - range.from()) / (range.to() - range.from());
        requests.getLast().stretches().add(new Stretch(from, to, due));
      }
    }
    requests.sort(Comparator.comparingDouble(JoinedRequest::due));
    return requests;
  }
}
