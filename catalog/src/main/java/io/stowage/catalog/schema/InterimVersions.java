package io.stowage.catalog.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersion;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Optional;

/**
 * The versions that the mend of a night passes between one night and the next. Its COMMIT enters
 * them into the history, as versions that were current for no time.
 *
 * <pre>
 * before the mend   Monday   Tuesday
 * after it          Monday   Tuesday   Monday mended (interim)   Tuesday replayed
 * </pre>
 *
 * Until then, each is kept under a serial number without an entry.
 */
public final class InterimVersions {
  /** {@code state} is the one by which the table's timeline knows the version. */
  record Interim(String state, TableVersion version) {}

  /** The table and the state, by transaction, table and serial number. */
  private static final PageKey STATES = PageKey.section('Q').and("interim");

  /** By transaction and table. */
  private static final PageKey ATTRIBUTES = PageKey.section('Q').and("unpublished");

  private static final int MOST_ATTRIBUTE_BYTES = 4 << 10;

  private final TableMetadataStore tables;
  private final PagedSortedMap pages;

  InterimVersions(TableMetadataStore tables) {
    this.tables = tables;
    pages = tables.historyPages();
  }

  /** Keeps a version of a transaction's table, whose files are live. */
  public static void keep(Namespace names, String name, TableVersion version, String state) {
    TableMetadataStore tables = names.objects().tables();
    long serial = names.objects().history().index().add(HistoryIndex.Total.LAST_SERIAL, 1);
    long id = names.idOf(name);
    TableHistory history = names.objects().history();
    byte[] attributes = HistoryIndex.DROPPED_TABLE.encode(history.attributesOf(names.keyOf(name)));
    if (history.index().newestFirst(id).findAny().isEmpty()
        && attributes.length <= MOST_ATTRIBUTE_BYTES) {
      tables.historyPages().put(ATTRIBUTES.and(names.scope().transaction()).and(id), attributes);
    }
    var _ = tables.keptVersions().keep(serial, version, Optional.empty());
    tables
        .historyPages()
        .put(
            STATES.and(names.scope().transaction()).and(id).and(serial),
            Bytes.concat(Longs.toByteArray(id), state.getBytes(UTF_8)));
  }

  /** Oldest first. */
  List<Interim> allOf(long transaction, long id) {
    return pages
        .under(STATES.and(transaction).and(id))
        .map(
            entry ->
                new Interim(
                    entry.value().substring(Long.BYTES).toStringUtf8(),
                    tables.keptVersions().version(entry.key().lastNumber())))
        .toList();
  }

  /** Those of a table that has no history, for when the transaction drops it again. */
  Optional<DroppedTable> attributesOf(long transaction, long id) {
    return pages
        .get(ATTRIBUTES.and(transaction).and(id))
        .map(bytes -> HistoryIndex.DROPPED_TABLE.decode(bytes.toByteArray()));
  }

  /** Those that differ from the published version, but not in their columns, oldest first. */
  List<Interim> before(Table published, long transaction, long id) {
    return allOf(transaction, id).stream()
        .filter(
            it ->
                (it.version.table().dataVersion() != published.dataVersion()
                        || !it.version.table().name().equals(published.name()))
                    && it.version.table().fields().equals(published.fields()))
        .toList();
  }

  /** The ids of the tables that have any. */
  List<Long> tablesOf(long transaction) {
    return pages
        .under(STATES.and(transaction))
        .map(entry -> Longs.fromByteArray(entry.value().toByteArray()))
        .distinct()
        .toList();
  }

  void forget(long transaction) {
    pages.under(ATTRIBUTES.and(transaction)).toList().forEach(entry -> pages.remove(entry.key()));
    for (PagedSortedMap.Entry entry : pages.under(STATES.and(transaction)).toList()) {
      tables.keptVersions().release(entry.key().lastNumber());
      pages.remove(entry.key());
    }
  }
}
