package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.HeldFailure;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Stores the open workspaces. A workspace lives no longer than its coordinator's incarnation. */
public final class WorkspaceRegistry {
  private static final int MOST = 100_000;

  private final CatalogObjects objects;
  private final Predicate<CoordinatorId> isAlive;
  private final LongConsumer onClose;
  private final CatalogMemoryLimit memory;
  private final Map<Long, Workspace> byNumber = new TreeMap<>();
  private final Map<String, Workspace> byToken = new HashMap<>();

  /** Those of the workspaces that the present command has closed. Empty between commands. */
  private final List<HeldFailure> abandonedFailures = new ArrayList<>();

  public WorkspaceRegistry(
      List<Workspace.WorkspaceImage> stored,
      CatalogObjects objects,
      Predicate<CoordinatorId> isAlive,
      LongConsumer onClose) {
    this.onClose = onClose;
    this.objects = objects;
    this.isAlive = isAlive;
    memory =
        new CatalogMemoryLimit(
            objects, () -> byNumber.values().stream().mapToLong(Workspace::draftBytes).sum());
    stored.forEach(this::add);
  }

  /** The limit on all objects, those in workspaces included. */
  public CatalogMemoryLimit memory() {
    return memory;
  }

  public List<Workspace.WorkspaceImage> image() {
    return byNumber.values().stream().map(Workspace::image).toList();
  }

  public Namespace namespaceOf(SessionScope scope) {
    return new Namespace(scope, Optional.empty(), objects, this);
  }

  public Namespace namespaceOf(JobSubmission submission) {
    return new Namespace(
        submission.scope().orElse(SessionScope.NONE),
        Optional.of(submission.principal()),
        objects,
        this);
  }

  public long apply(WorkspaceCommand command) {
    return switch (command) {
      case WorkspaceCommand.OpenWorkspace(String token, CoordinatorId coordinator) ->
          open(token, coordinator);
      case WorkspaceCommand.CloseWorkspace(String token) ->
          byToken.containsKey(token) ? close(byToken.get(token)) : 0;
      case WorkspaceCommand.CatchUp(SessionScope scope) ->
          namespaceOf(scope).transaction().map(CatalogTransaction::catchUpAll).orElse(0L);
    };
  }

  /** Rolls back the transactions of dead coordinators, and drops their temporary tables. */
  public void closeOrphans() {
    byNumber.values().stream()
        .filter(workspace -> !isAlive.test(workspace.coordinator))
        .toList()
        .forEach(this::close);
  }

  public List<Workspace> all() {
    return List.copyOf(byNumber.values());
  }

  /** Whether an open transaction has changed the object of this name. */
  public boolean isDrafted(String name) {
    return !draftersOf(name).isEmpty();
  }

  /** Whether the branch of a mend has put the object with this name back. */
  public boolean isBeingMended(String name) {
    return byNumber.values().stream()
        .flatMap(workspace -> Stream.ofNullable(workspace.drafts.get(name)))
        .anyMatch(Draft::mended);
  }

  /** The numbers of those transactions. */
  public List<Long> draftersOf(String name) {
    return List.copyOf(
        Maps.filterValues(byNumber, workspace -> workspace.drafts.containsKey(name)).keySet());
  }

  /**
   * Notes that a published table has lost a layout that a user added. Drafts know layouts only by
   * name, so they would take another of that name for it.
   */
  void noteLayoutDropped(String table) {
    for (Workspace workspace : byNumber.values()) {
      Draft draft = workspace.drafts.get(table);
      if (draft != null && objects.findsAllConflicts() && !ObjectNames.isTemporary(table)) {
        workspace.put(draft.withReplaced(draft.replaced().map(ObjectState::withLostLayout)));
      }
    }
  }

  /** Returns whether the transaction is open. */
  public boolean claimKey(long transaction, ByteString key) {
    find(transaction).ifPresent(workspace -> workspace.claimedKey = Optional.of(key));
    return find(transaction).isPresent();
  }

  /** The open transactions that are sendings of this key. */
  public List<Long> claimantsOf(ByteString key) {
    Optional<ByteString> wanted = Optional.of(key);
    return byNumber.values().stream()
        .filter(workspace -> workspace.claimedKey.equals(wanted))
        .map(workspace -> workspace.number)
        .toList();
  }

  /** Rolls back the transactions that have claimed this key, but for that of this sending. */
  public void closeClaimants(ByteString key, JobSubmission spared) {
    claimantsOf(key).stream()
        .filter(number -> !spared.transaction().equals(Optional.of(number)))
        .flatMap(number -> find(number).stream())
        .filter(workspace -> !workspace.token.equals(spared.token()))
        .forEach(this::close);
  }

  /** Returns whether the transaction is open. */
  public boolean holdFailure(long transaction, Optional<HeldFailure> failure) {
    find(transaction).ifPresent(workspace -> workspace.heldFailure = failure);
    return find(transaction).isPresent();
  }

  /** For old logs: the errors of the other open transactions that have the key of this one. */
  public List<HeldFailure> failuresOfOtherSendings(JobSubmission sending) {
    return byNumber.values().stream()
        .filter(workspace -> workspace.heldFailure.isPresent())
        .filter(workspace -> !sending.transaction().equals(Optional.of(workspace.number)))
        .map(workspace -> workspace.heldFailure.orElseThrow())
        .filter(
            held ->
                held.submission().key().equals(sending.key())
                    && held.submission().principal().login().equals(sending.principal().login()))
        .toList();
  }

  public List<HeldFailure> takeAbandonedFailures() {
    List<HeldFailure> taken = List.copyOf(abandonedFailures);
    abandonedFailures.clear();
    return taken;
  }

  public boolean isOvertaken(long transaction) {
    return find(transaction).filter(workspace -> workspace.overtaken).isPresent();
  }

  /** For old logs: leaves an open transaction only with what it has done to temporary tables. */
  public void overtake(long transaction) {
    Workspace workspace = find(transaction).orElseThrow();
    workspace.overtaken = true;
    workspace.heldRights.clear();
    workspace.successors.clear();
    for (String name : List.copyOf(workspace.drafts.keySet())) {
      if (!ObjectNames.isTemporary(name)) {
        objects.remove(objects.keyOf(StorageKeys.inWorkspace(transaction, name)));
        workspace.remove(name);
      }
    }
  }

  public Optional<Workspace> find(long number) {
    return Optional.ofNullable(byNumber.get(number));
  }

  long close(Workspace workspace) {
    byNumber.remove(workspace.number);
    byToken.remove(workspace.token);
    onClose.accept(workspace.number);
    objects.history().noteClosed(workspace.number);
    workspace.heldFailure.ifPresent(abandonedFailures::add);
    objects
        .directory()
        .scopedNamesStartingWith(StorageKeys.inWorkspace(workspace.number, ""))
        .forEach(name -> objects.remove(objects.keyOf(name)));
    return workspace.number;
  }

  /**
   * A command that arrives again after its workspace was closed opens one with another number, so
   * no late statement can find a rolled-back transaction open again.
   */
  private long open(String token, CoordinatorId coordinator) {
    Workspace known = byToken.get(token);
    if (known != null) {
      return known.number;
    }
    if (!isAlive.test(coordinator)) {
      return 0;
    }
    if (byNumber.size() >= MOST) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "%,d sessions have transactions or temporary tables; try again later".formatted(MOST));
    }
    long number = objects.sequence().getAsLong();
    add(
        new Workspace.WorkspaceImage(
            number,
            token,
            coordinator,
            List.of(),
            List.of(),
            Optional.empty(),
            false,
            List.of(),
            Optional.empty()));
    return number;
  }

  private void add(Workspace.WorkspaceImage image) {
    Workspace workspace = new Workspace(image);
    byNumber.put(workspace.number, workspace);
    byToken.put(workspace.token, workspace);
  }
}
