package io.stowage.catalog.schema;

import io.stowage.catalog.node.CoordinatorId;
import java.util.List;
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
      long number, String token, CoordinatorId coordinator, List<Draft> drafts) {}

  final long number;
  final String token;
  final CoordinatorId coordinator;

  /** By name. Only a transaction has any. */
  final NavigableMap<String, Draft> drafts = new TreeMap<>();

  Workspace(WorkspaceImage image) {
    number = image.number();
    token = image.token();
    coordinator = image.coordinator();
    image.drafts().forEach(this::put);
  }

  WorkspaceImage image() {
    return new WorkspaceImage(number, token, coordinator, List.copyOf(drafts.values()));
  }

  void put(Draft draft) {
    drafts.put(draft.name(), draft);
  }
}
