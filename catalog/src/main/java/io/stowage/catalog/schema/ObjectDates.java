package io.stowage.catalog.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Says since which serial number of the history each published object has had its name and its
 * definition. A snapshot keeps old rows but no old names or views, so it may use only the objects
 * whose dates are not after its own.
 */
record ObjectDates(PagedSortedMap pages, HistoryIndex index) {
  private static final PageKey BY_ID = PageKey.section('Y').and("dates");

  /**
   * @param definedAt when it was created, undropped or, if it is a view or a function, replaced
   * @param viewVersion that of a view or a function, and else 0
   */
  record Dates(long definedAt, long namedAt, long viewVersion, String name) {}

  Optional<Dates> of(long id) {
    return pages
        .get(BY_ID.and(id))
        .map(stored -> stored.asReadOnlyByteBuffer())
        .map(
            in -> new Dates(in.getLong(), in.getLong(), in.getLong(), UTF_8.decode(in).toString()));
  }

  /** Says what an object is now. Whatever differs from the last time gets a new date. */
  void note(long id, String name, long viewVersion) {
    Optional<Dates> sameDefinition = of(id).filter(last -> last.viewVersion == viewVersion);
    if (sameDefinition.filter(last -> last.name.equals(name)).isPresent()) {
      return;
    }
    long now = index.add(HistoryIndex.Total.LAST_SERIAL, 1);
    byte[] text = name.getBytes(UTF_8);
    pages.put(
        BY_ID.and(id),
        ByteBuffer.allocate(3 * Long.BYTES + text.length)
            .putLong(sameDefinition.map(Dates::definedAt).orElse(now))
            .putLong(now)
            .putLong(viewVersion)
            .put(text)
            .array());
  }

  void forget(long id) {
    pages.remove(BY_ID.and(id));
  }
}
