package io.stowage.catalog.schema;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.node.CoordinatorId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A place for objects that only one session sees: its temporary tables, or the writes of its
 * transaction. The objects are stored like any others, under keys that start with the workspace's
 * number, so their files are kept, repaired and collected like any others.
 */
public final class Workspace {
  /** A workspace in a snapshot. */
  public record WorkspaceImage(
      long number,
      String token,
      CoordinatorId coordinator,
      List<Draft> drafts,
      List<HeldRights> heldRights) {}

  final long number;
  final String token;
  final CoordinatorId coordinator;

  /** By name. Only a transaction has any. */
  final NavigableMap<String, Draft> drafts = new TreeMap<>();

  private final Multiset<String> origins = HashMultiset.create();
  private long draftBytes;

  /** By the names of drafts. */
  final Map<String, HeldRights> heldRights = new TreeMap<>();

  Workspace(WorkspaceImage image) {
    number = image.number();
    token = image.token();
    coordinator = image.coordinator();
    image.drafts().forEach(this::put);
    image.heldRights().forEach(held -> heldRights.put(held.name(), held));
  }

  WorkspaceImage image() {
    return new WorkspaceImage(
        number, token, coordinator, List.copyOf(drafts.values()), List.copyOf(heldRights.values()));
  }

  void put(Draft draft) {
    Draft old = drafts.put(draft.name(), draft);
    if (old != null) {
      old.origin().ifPresent(origin -> origins.remove(origin.name()));
      draftBytes -= old.heapBytes();
    }
    draft.origin().ifPresent(origin -> origins.add(origin.name()));
    draftBytes += draft.heapBytes();
  }

  /** Whether one of the copies was made from this table, and has only had rows appended. */
  boolean hasOrigin(String name) {
    return origins.contains(name);
  }

  long draftBytes() {
    return draftBytes;
  }
}
