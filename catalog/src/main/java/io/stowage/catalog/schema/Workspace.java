package io.stowage.catalog.schema;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.job.HeldFailure;
import io.stowage.catalog.node.CoordinatorId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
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
      List<HeldRights> heldRights,
      Optional<ByteString> claimedKey,
      boolean overtaken,
      List<CatalogUser> successors,
      Optional<HeldFailure> heldFailure) {}

  final long number;
  final String token;
  final CoordinatorId coordinator;

  /** By name. Only a transaction has any. */
  final NavigableMap<String, Draft> drafts = new TreeMap<>();

  private final Multiset<String> origins = HashMultiset.create();
  private long draftBytes;

  /** By the names of drafts. */
  final Map<String, List<HeldRights>> heldRights = new TreeMap<>();

  /** By name, the users that COMMIT is to put in the place of others. */
  final Map<String, CatalogUser> successors = new TreeMap<>();

  /** The digest of the transaction's job key, once it has claimed that. */
  Optional<ByteString> claimedKey;

  /** Whether another sending has committed that key, in a log of cluster version 5. */
  boolean overtaken;

  /** The error that the transaction has not recovered from yet. */
  Optional<HeldFailure> heldFailure;

  Workspace(WorkspaceImage image) {
    heldFailure = image.heldFailure();
    claimedKey = image.claimedKey();
    overtaken = image.overtaken();
    image.successors().forEach(user -> successors.put(user.name(), user));
    number = image.number();
    token = image.token();
    coordinator = image.coordinator();
    image.drafts().forEach(this::put);
    image
        .heldRights()
        .forEach(held -> heldRights.computeIfAbsent(held.name(), _ -> new ArrayList<>()).add(held));
  }

  WorkspaceImage image() {
    return new WorkspaceImage(
        number,
        token,
        coordinator,
        List.copyOf(drafts.values()),
        heldRights.values().stream().flatMap(List::stream).toList(),
        claimedKey,
        overtaken,
        List.copyOf(successors.values()),
        heldFailure);
  }

  public long number() {
    return number;
  }

  /** A view, by name. */
  public Map<String, Draft> drafts() {
    return Collections.unmodifiableMap(drafts);
  }

  public void put(Draft draft) {
    remove(draft.name());
    drafts.put(draft.name(), draft);
    draft.origin().ifPresent(origin -> origins.add(origin.name()));
    draftBytes += draft.heapBytes();
  }

  void remove(String name) {
    Draft old = drafts.remove(name);
    if (old != null) {
      old.origin().ifPresent(origin -> origins.remove(origin.name()));
      draftBytes -= old.heapBytes();
    }
  }

  /** Whether one of the copies was made from this table, and has only had rows appended. */
  public boolean hasOrigin(String name) {
    return origins.contains(name);
  }

  long draftBytes() {
    return draftBytes;
  }
}
