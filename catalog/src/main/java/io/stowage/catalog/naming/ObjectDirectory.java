package io.stowage.catalog.naming;

import com.google.common.collect.Maps;
import io.stowage.model.schema.ObjectIds;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Says which object each {@linkplain StorageKeys scoped name} means. All else about an object is
 * stored by its id, so a RENAME changes only this:
 *
 * <pre>
 * CREATE TABLE t                    t: 57
 * BEGIN; ALTER TABLE t RENAME TO u  t: 57    .9.u: 57    the transaction's copy has the same id
 * COMMIT                            u: 57
 * </pre>
 */
public final class ObjectDirectory {
  /** An entry's share of two maps, and its key. */
  private static final int ENTRY_BYTES = 200;

  /** The directory in a snapshot, without the objects of older versions, which have no ids. */
  public record Image(long lastId, Map<String, Long> ids) {
    public static final Image EMPTY = new Image(0, Map.of());
  }

  private final NavigableMap<String, Long> ids = new TreeMap<>();
  private final Map<String, String> scopedNamesByKey = new HashMap<>();
  private long lastId;
  private long heapBytes;

  public ObjectDirectory(Image image) {
    lastId = image.lastId();
    image.ids().forEach(this::put);
  }

  public Image image() {
    return new Image(lastId, new TreeMap<>(Maps.filterValues(ids, id -> id != ObjectIds.NONE)));
  }

  /** An id that no object has had, and whose OID no published object has. */
  public long nextId() {
    do {
      lastId++;
    } while (LongStream.iterate(
            lastId - ObjectIds.OID_PERIOD, id -> id > 0, id -> id - ObjectIds.OID_PERIOD)
        .anyMatch(id -> hasKey(StorageKeys.of(0, id))));
    return lastId;
  }

  public void reserveIdsUpTo(long id) {
    lastId = Math.max(lastId, id);
  }

  public boolean has(String scopedName) {
    return ids.containsKey(scopedName);
  }

  public boolean hasKey(String key) {
    return scopedNamesByKey.containsKey(key);
  }

  public long idOf(String scopedName) {
    return ids.getOrDefault(scopedName, ObjectIds.NONE);
  }

  public String keyOf(String scopedName) {
    return StorageKeys.of(scopedName, idOf(scopedName));
  }

  public String scopedNameOf(String key) {
    return scopedNamesByKey.getOrDefault(key, key);
  }

  /** The name by which SQL knows the object under a key. */
  public String nameOf(String key) {
    return StorageKeys.nameOf(scopedNameOf(key));
  }

  /** A view of all scoped names. */
  public NavigableSet<String> scopedNames() {
    return Collections.unmodifiableNavigableSet(ids.navigableKeySet());
  }

  public List<String> scopedNamesStartingWith(String prefix) {
    return ids.tailMap(prefix).keySet().stream()
        .takeWhile(name -> name.startsWith(prefix))
        .toList();
  }

  /** Makes a name mean the object with this id, and returns that object's key. */
  public String put(String scopedName, long id) {
    remove(scopedName);
    ids.put(scopedName, id);
    scopedNamesByKey.put(keyOf(scopedName), scopedName);
    heapBytes += heapBytesOf(scopedName);
    return keyOf(scopedName);
  }

  public void remove(String scopedName) {
    heapBytes -= heapBytesOf(scopedName);
    scopedNamesByKey.remove(keyOf(scopedName));
    ids.remove(scopedName);
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** Nothing for an object without an id, since old logs were applied without counting it. */
  public long heapBytesOf(String scopedName) {
    return idOf(scopedName) == ObjectIds.NONE ? 0 : ENTRY_BYTES + 2L * scopedName.length();
  }
}
