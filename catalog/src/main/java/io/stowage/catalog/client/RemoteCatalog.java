package io.stowage.catalog.client;

import com.google.common.base.Throwables;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.disk.DurableFileOperations;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.LargeRequestGate;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.HighWaterMarkFile;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import io.stowage.protocol.remote.CatalogRpcMethods;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcDeadlineException;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.rpc.TrafficClass;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.protocol.version.VersionedMessageCodec;
import io.stowage.protocol.wire.CatalogProto.BackupPosition;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import io.stowage.protocol.wire.MembershipMessageCodec;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/**
 * A client of the replicated catalog. It finds the leader among the members, and retries a request
 * until it is answered or the timeout has passed. A sending is never given up while its bytes are
 * moving, to the leader or from there to the followers.
 */
public final class RemoteCatalog implements Catalog {
  /** Long enough for several leader elections. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  /**
   * The first deadline is short, so that the client soon gives up on a frozen leader. It is doubled
   * each time a member misses it, so that a slow request still completes.
   */
  private static final Duration FIRST_DEADLINE = Duration.ofSeconds(2);

  /** A member reports progress while it works on a backup, so only a frozen one misses this. */
  private static final Duration BACKUP_DEADLINE = Duration.ofSeconds(15);

  private static final long PAUSE_MILLIS = 25;

  private final RpcTransport transport;
  private final List<NodeAddress> members;
  private final Duration timeout;
  private final Optional<JoinedCatalogIdentityFile> joined;
  private final Map<NodeAddress, MemberStatus> lastHeard = new ConcurrentHashMap<>();
  private final UnreachableMembers unreachable;
  private final LargeRequestGate largeRequests = new LargeRequestGate();
  private final AtomicLong unansweredRequests = new AtomicLong();

  /** The leader, or a follower that passes requests on to it. */
  private volatile NodeAddress leader;

  public RemoteCatalog(RpcTransport transport, List<NodeAddress> members) {
    this(transport, members, DEFAULT_TIMEOUT);
  }

  public RemoteCatalog(RpcTransport transport, List<NodeAddress> members, Duration timeout) {
    this(transport, members, timeout, Optional.empty());
  }

  /**
   * Once the node has {@code joined} a catalog, one with any other origin rejects every call, and
   * so does one that has forgotten what it has told this node.
   */
  public RemoteCatalog(
      RpcTransport transport,
      List<NodeAddress> members,
      Duration timeout,
      Optional<JoinedCatalogIdentityFile> joined) {
    this.transport = transport;
    this.joined = joined;
    this.members = List.copyOf(members);
    this.timeout = timeout;
    leader = members.getFirst();
    unreachable = new UnreachableMembers(transport, FIRST_DEADLINE);
  }

  @Override
  public <R> R call(CatalogRequest<R> request) {
    CatalogCall.Builder call =
        CatalogCall.newBuilder()
            .setRequest(UnsafeByteOperations.unsafeWrap(CatalogRequestCodec.encode(request)));
    Optional<HighWaterMarkFile> witnessed = joined.flatMap(JoinedCatalogIdentityFile::witnessed);
    witnessed.ifPresent(numbers -> call.setWitnessed(numbers.highest()));
    joined
        .flatMap(JoinedCatalogIdentityFile::origin)
        .map(MembershipMessageCodec::encode)
        .ifPresent(call::setOrigin);
    SqlState unanswered =
        request instanceof CatalogCommand
            ? SqlState.STATEMENT_COMPLETION_UNKNOWN
            : SqlState.CONNECTION_FAILURE;
    int bytes = call.getRequest().size();
    BiFunction<NodeAddress, Duration, CatalogReply> send =
        (member, deadline) ->
            peer(member)
                .over(LargeRequestGate.isLarge(bytes) ? TrafficClass.BULK : TrafficClass.CONTROL)
                .call(
                    CatalogRpcMethods.CALL,
                    call.clearUnreachable().addAllUnreachable(unreachable.addresses()).build(),
                    deadline);
    // The requests that have the room go unanswered once they make no progress.
    long before = unansweredRequests.get();
    CatalogReply reply =
        largeRequests
            .pass(
                bytes,
                timeout,
                () -> unansweredRequests.get() == before,
                () -> atLeader(unanswered, send))
            .orElseThrow(
                () ->
                    new StowageException(
                        unanswered, "the catalog is busy with other large requests; try again"));
    witnessed.ifPresent(numbers -> numbers.raiseTo(reply.getLastNumber()));
    return CatalogRequestCodec.decodeReply(request, reply.getAnswer().toByteArray());
  }

  @Override
  public List<CatalogMember> members() {
    return members.stream().map(this::member).toList();
  }

  /**
   * Writes the catalog's current state to a file. The file appears only when it is complete and its
   * checksum has been verified. Returns whether the files that it names are kept.
   */
  public boolean backUp(Path file) {
    return backUp(file, Optional.empty());
  }

  /** Likewise. A backup with a name takes the place of none but its namesake. */
  public boolean backUp(Path file, Optional<String> name) {
    return save(file, name, false);
  }

  /**
   * Likewise, but it takes its namesake's place as it starts. So if it breaks off, the next one of
   * that name frees its files.
   */
  public boolean backUpInPlaceOf(Path file, String name) {
    return save(file, Optional.of(name), true);
  }

  private boolean save(Path target, Optional<String> name, boolean replacesNamesakes) {
    var start = BackupPosition.newBuilder().setReplacesNamesakes(replacesNamesakes);
    name.ifPresent(start::setName);
    boolean pinned;
    AtomicLong backup = new AtomicLong();
    try {
      // Replacing a link would leave the earlier backup where it leads, without its files.
      Path file = Files.isSymbolicLink(target) ? target.toRealPath() : target;
      // A wrong path must fail before anything is pinned.
      BackupFileDraft draft = BackupFileDraft.of(file);
      try (draft) {
        pinned = pinsBackups();
        atLeader(
            SqlState.CONNECTION_FAILURE,
            (member, _) -> {
              backup.set(ThreadLocalRandom.current().nextLong());
              return download(member, start.clone().setBackup(backup.get()), draft.path());
            });
        CatalogImageFile.verify(draft.path());
        DurableFileOperations.move(draft.path(), file);
      } catch (IOException | UncheckedIOException e) {
        if (Throwables.getRootCause(e) instanceof NoSuchFileException) {
          throw new IOException("another backup to that file has begun", e);
        }
        throw e;
      }
    } catch (IOException | UncheckedIOException e) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "cannot write the backup to %s: %s".formatted(target, e.getMessage()),
          e);
    }
    if (pinned) {
      call(
          name.isPresent()
              ? new ReplicaCatalogCommand.NameBackup(backup.get(), name.get(), true)
              : new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.of(backup.get())));
    }
    return pinned;
  }

  private boolean pinsBackups() {
    try {
      // A catalog that no node has joined has no files, and no version yet.
      return topology().clusterVersion() != 0;
    } catch (StowageException e) {
      // A catalog that has stopped itself answers nothing, and pins nothing.
      if (e.state() != SqlState.CANNOT_CONNECT_NOW) {
        throw e;
      }
      return false;
    }
  }

  /** Returns the status that one member reports, or empty if it does not answer. */
  public Optional<MemberStatus> describe(NodeAddress member) {
    try {
      MemberStatus status =
          peer(member)
              .call(CatalogRpcMethods.DESCRIBE, Nothing.getDefaultInstance(), FIRST_DEADLINE);
      lastHeard.put(member, status);
      return Optional.of(status);
    } catch (StowageException _) {
      return Optional.empty();
    }
  }

  private CatalogMember member(NodeAddress address) {
    Optional<MemberStatus> answer = describe(address);
    Optional<SoftwareRelease> release =
        answer.map(status -> VersionedMessageCodec.decode(status.getRelease()));
    CatalogMember.State state =
        answer
            .map(status -> status.getUp() ? CatalogMember.State.UP : CatalogMember.State.JOINING)
            .orElse(CatalogMember.State.DOWN);
    MemberStatus heard = lastHeard.get(address);
    return heard == null
        ? new CatalogMember(address.toString(), address.host(), address, state, release)
        : new CatalogMember(heard.getName(), heard.getMachine(), address, state, release);
  }

  private CatalogReply download(NodeAddress member, BackupPosition.Builder position, Path file) {
    try (OutputStream out =
        Files.newOutputStream(
            file, StandardOpenOption.TRUNCATE_EXISTING, LinkOption.NOFOLLOW_LINKS)) {
      while (true) {
        CatalogReply stretch =
            peer(member).call(CatalogRpcMethods.BACKUP, position.build(), BACKUP_DEADLINE);
        if (stretch.getAnswer().isEmpty()) {
          return stretch;
        }
        stretch.getAnswer().writeTo(out);
        position.setOffset(position.getOffset() + stretch.getAnswer().size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CatalogReply atLeader(
      SqlState unanswered, BiFunction<NodeAddress, Duration, CatalogReply> send) {
    long end = System.nanoTime() + timeout.toNanos();
    Map<NodeAddress, String> errors = new TreeMap<>();
    Map<NodeAddress, Duration> deadlines = new HashMap<>();
    NodeAddress member = leader;
    for (int tries = 1; System.nanoTime() - end < 0 && pause(tries); tries++) {
      Duration deadline = deadlines.getOrDefault(member, FIRST_DEADLINE);
      NodeAddress next = members.get(tries % members.size());
      try {
        CatalogReply reply =
            send.apply(
                member,
                Collections.min(List.of(deadline, Duration.ofNanos(end - System.nanoTime()))));
        if (reply.hasAnswer()) {
          leader = member;
          return reply;
        }
        MemberStatus status = reply.getDeclined();
        errors.put(member, member + ": " + status.getDetail());
        if (!status.getLeader().isEmpty()
            && !unreachable.addresses().contains(status.getLeader())) {
          next = NodeAddress.parse(status.getLeader());
        }
      } catch (StowageException failure) {

        if (failure.state() != SqlState.CONNECTION_FAILURE) {
          throw failure;
        }
        unreachable.probe(member);
        errors.putIfAbsent(member, String.valueOf(failure.getMessage()));
        if (failure instanceof RpcDeadlineException) {
          deadlines.put(member, deadline.multipliedBy(2));
        }
        next = next.equals(member) ? members.get((tries + 1) % members.size()) : next;
      }
      member = next;
    }
    unansweredRequests.incrementAndGet();
    throw new StowageException(
        unanswered,
        "the catalog gave no answer in %d s; a majority of its members must be up (%s)"
            .formatted(timeout.toSeconds(), String.join("; ", errors.values())));
  }

  /**
   * Waits before a retry, except during the first pass over the members. Returns false if the
   * thread is interrupted.
   */
  private boolean pause(int tries) {
    if (tries <= members.size()) {
      // Even a sleep of no time gives the core away, for milliseconds on a busy machine.
      return !Thread.currentThread().isInterrupted();
    }
    try {
      Thread.sleep(Math.min(tries, 4 * PAUSE_MILLIS) + PAUSE_MILLIS);
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private RpcStub peer(NodeAddress member) {
    return new RpcStub(transport, member, CatalogRpcMethods.SERVICE);
  }
}
