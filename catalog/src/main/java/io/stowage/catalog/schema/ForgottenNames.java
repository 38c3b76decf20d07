package io.stowage.catalog.schema;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * Until when a name meant a table, for the names of which the history has lost a later entry than
 * its oldest, or all. Otherwise an earlier time would mean a namesake further down the search path.
 */
final class ForgottenNames {
  static final int MOST_NAMES = 20_000;

  /** By name: the time, and the name's place in the queue. */
  private static final PageKey LAST_USES = PageKey.section('F').and("uses");

  private static final PageKey QUEUE = PageKey.section('F').and("queue");

  /** Any name may have meant a table before this time. */
  private static final PageKey UNKNOWN_UNTIL = PageKey.section('F').and("unknown");

  private record LastUse(long millis, long place) {}

  private final PagedSortedMap pages;

  ForgottenNames(PagedSortedMap pages) {
    this.pages = pages;
  }

  void add(String name, long usedUntil) {
    long place =
        1
            + pages
                .descendingUnder(QUEUE)
                .mapToLong(last -> last.key().lastNumber())
                .findFirst()
                .orElse(0);
    Optional<LastUse> earlier = lastUseOf(name);
    earlier.ifPresent(use -> pages.remove(QUEUE.and(use.place)));
    long millis = Math.max(usedUntil, earlier.map(LastUse::millis).orElse(usedUntil));
    pages.put(
        LAST_USES.and(name),
        ByteBuffer.allocate(2 * Long.BYTES).putLong(millis).putLong(place).array());
    pages.put(QUEUE.and(place), name.getBytes(StandardCharsets.UTF_8));

    PageKey oldest = QUEUE.and(Math.max(0, place - MOST_NAMES));
    pages
        .get(oldest)
        .ifPresent(
            other -> {
              noteUnknownUntil(lastUseOf(other.toStringUtf8()).orElseThrow().millis);
              pages.remove(LAST_USES.and(other.toStringUtf8()));
              pages.remove(oldest);
            });
  }

  /** For a name that is not known, and was last used by this time. */
  void noteUnknownUntil(long millis) {
    pages.put(UNKNOWN_UNTIL, Longs.toByteArray(Math.max(millis, unknownUntil())));
  }

  boolean mayHaveBeenUsedAfter(String name, long millis) {
    return unknownUntil() > millis
        || lastUseOf(name).filter(use -> use.millis > millis).isPresent();
  }

  private long unknownUntil() {
    return pages
        .get(UNKNOWN_UNTIL)
        .map(bytes -> Longs.fromByteArray(bytes.toByteArray()))
        .orElse(Long.MIN_VALUE);
  }

  private Optional<LastUse> lastUseOf(String name) {
    return pages
        .get(LAST_USES.and(name))
        .map(ByteString::asReadOnlyByteBuffer)
        .map(bytes -> new LastUse(bytes.getLong(), bytes.getLong()));
  }
}
