package io.stowage.catalog.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.codec.EncodedMessage;
import io.stowage.catalog.raft.RaftReplica;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.LargeRequestGate;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.state.CommandLog;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.remote.CatalogRpcMethods;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcDelivery;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.rpc.TrafficClass;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.protocol.version.VersionedMessageCodec;
import io.stowage.protocol.wire.CatalogProto.BackupPosition;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.CoordinatorAddresses;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import io.stowage.protocol.wire.MembershipMessageCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Serves the catalog's clients. It answers a request if this member leads, and otherwise tells the
 * client which member does, or passes the request on if the client cannot call that one.
 */
final class CatalogClientService {
  private static final Duration RELAY_DEADLINE = Duration.ofSeconds(30);
  private static final Duration LONGEST_BACKUP_STEP = Duration.ofMinutes(2);

  /** Less than a client waits, so that its repeats of a large request do not pile up. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

  private final CatalogConfig config;
  private final RpcTransport transport;
  private final QuorumClock clock;
  private final Supplier<Optional<CatalogMemberRuntime>> runningMember;
  private final Supplier<String> whileStopped;
  private final CatalogBackupSource backups = new CatalogBackupSource();
  private final SmallestMemberHeap smallestHeap;
  private final LocationEncryption locations;
  private final LargeRequestGate largeRequests = new LargeRequestGate();
  private final AnswerEncoder answers =
      new AnswerEncoder(Runtime.getRuntime().maxMemory(), LONGEST_WAIT);

  /** While the member is not running, {@code whileStopped} supplies the reason. */
  CatalogClientService(
      CatalogConfig config,
      RpcTransport transport,
      QuorumClock clock,
      Supplier<Optional<CatalogMemberRuntime>> runningMember,
      Supplier<String> whileStopped) {
    this.whileStopped = whileStopped;
    this.clock = clock;
    this.config = config;
    this.transport = transport;
    this.runningMember = runningMember;
    smallestHeap = new SmallestMemberHeap(config.group(), transport);
    locations = new LocationEncryption(config.secrets().credentialKey());
  }

  RpcService service() {
    return new RpcService(CatalogRpcMethods.SERVICE)
        .answersAndTracks(
            CatalogRpcMethods.CALL.withEncodedResponse(),
            (call, delivery) ->
                answers
                    .encode(() -> call(call, delivery), delivery)
                    .orElseGet(() -> declined().toByteArray()))
        .answersAndTracks(CatalogRpcMethods.BACKUP, this::backup)
        .answers(CatalogRpcMethods.DESCRIBE, _ -> status())
        .answers(CatalogRpcMethods.LIST_COORDINATORS, _ -> coordinators());
  }

  MemberStatus status() {
    MemberStatus.Builder status =
        MemberStatus.newBuilder()
            .setName(config.name())
            .setMachine(config.machine())
            .setRelease(VersionedMessageCodec.encode(SoftwareRelease.CURRENT))
            .setDetail(whileStopped.get());
    runningMember
        .get()
        .ifPresent(
            member -> {
              Optional<NodeAddress> leader = member.replica().leader();
              boolean votes = member.status().votes();
              status
                  .setUp(votes && leader.isPresent())
                  .setLeader(leader.map(NodeAddress::toString).orElse(""))
                  .setDetail(
                      votes && leader.isEmpty()
                          ? "waiting for a majority to elect a leader"
                          : CatalogMemberRuntime.describe(member.status()));
            });
    return status.build();
  }

  boolean isUp() {
    return status().getUp()
        && runningMember.get().filter(member -> member.replica().reachesMajority()).isPresent();
  }

  /** A follower answers too, since the leader may be out of reach and the list is only a hint. */
  private CoordinatorAddresses coordinators() {
    CoordinatorAddresses.Builder list = CoordinatorAddresses.newBuilder();
    runningMember
        .get()
        .filter(member -> member.status().votes() && member.replica().leader().isPresent())
        .map(member -> member.replica().appliedState())
        .flatMap(state -> state.read(new CatalogQuery.ReadTopology(0)))
        .ifPresent(
            topology ->
                topology
                    .coordinators()
                    .forEach(each -> list.addAddresses(each.address().toString())));
    return list.build();
  }

  private EncodedMessage call(CatalogCall call, RpcDelivery delivery) {
    delivery.progressesWhile(this::isSendingLog);
    return runningMember
        .get()
        .flatMap(member -> member.replica().leader())
        .filter(leader -> call.getUnreachableList().contains(leader.toString()))
        .filter(clock::canCall)
        .map(leader -> relay(call, leader, delivery))
        .or(
            () ->
                largeRequests.pass(
                    call.getRequest().size(),
                    LONGEST_WAIT,
                    this::isSendingLog,
                    () -> answerHere(call, delivery)))
        .orElseGet(() -> EncodedMessage.of(declined()));
  }

  private boolean isSendingLog() {
    return runningMember.get().filter(member -> member.replica().isSendingLog()).isPresent();
  }

  private EncodedMessage relay(CatalogCall call, NodeAddress leader, RpcDelivery delivery) {
    boolean isLarge = LargeRequestGate.isLarge(call.getRequest().size());
    delivery.progressesWhile(() -> isLarge && clock.canCall(leader));
    return EncodedMessage.of(
        new RpcStub(transport, leader, CatalogRpcMethods.SERVICE)
            .over(isLarge ? TrafficClass.BULK : TrafficClass.CONTROL)
            .call(
                CatalogRpcMethods.CALL,
                call.toBuilder().clearUnreachable().build(),
                RELAY_DEADLINE));
  }

  private EncodedMessage answerHere(CatalogCall call, RpcDelivery delivery) {
    requireRoomForRequest(call.getRequest().size());
    Optional<RaftReplica> leading =
        runningMember.get().map(CatalogMemberRuntime::replica).filter(RaftReplica::leads);
    // Clients ask again and again until there is a leader, so declining must cost next to nothing.
    if (leading.isEmpty()) {
      return EncodedMessage.of(declined());
    }
    CatalogRequest<?> request = CatalogRequestCodec.decode(call.getRequest().toByteArray());
    return leading
        .filter(this::isMigrated)
        .filter(
            replica ->
                !call.hasOrigin()
                    || isMeant(replica, MembershipMessageCodec.decode(call.getOrigin())))
        .filter(replica -> remembersAll(replica, request, call.getWitnessed()))
        .flatMap(replica -> reply(replica, request, delivery))
        .orElseGet(() -> EncodedMessage.of(declined()));
  }

  /**
   * Migrates a catalog that an earlier release has stored, before anything else is asked of it.
   * Returns false if only the leader can do that.
   */
  private boolean isMigrated(RaftReplica replica) {
    int version = SoftwareRelease.CURRENT.newestVersion();
    // A member that is still replaying its log may not know the cluster's version yet.
    OptionalInt applied = replica.appliedState().clusterVersion();
    return applied.equals(OptionalInt.of(version))
        || replica
            .currentState()
            .filter(
                state ->
                    state.clusterVersion().orElse(version) == version
                        || answer(replica, migration(state, version)).isPresent())
            .isPresent();
  }

  private MembershipCatalogCommand.MigrateCluster migration(CatalogState stored, int version) {
    // Another request may have migrated it just now, and then this command changes nothing.
    List<UsableLocation> plain =
        stored.clusterVersion().orElse(version) < SoftwareRelease.ENCRYPTED_LOCATIONS_VERSION
            ? stored.read(new CatalogQuery.ListLocations(UserIdentity.ADMIN))
            : List.of();
    return new MembershipCatalogCommand.MigrateCluster(
        version, plain.stream().map(usable -> locations.encrypt(usable.location())).toList());
  }

  /**
   * Checks that the caller expects this catalog's origin, and throws if not. Returns false if only
   * the leader can tell.
   */
  private boolean isMeant(RaftReplica replica, CatalogOrigin origin) {
    return replica.appliedState().hasOrigin(origin)
        || answer(replica, new MembershipCatalogCommand.VerifyOrigin(origin)).isPresent();
  }

  /**
   * Checks that the catalog has not forgotten what the caller knows, and throws if it has. Returns
   * false if only the leader can tell.
   */
  private boolean remembersAll(RaftReplica replica, CatalogRequest<?> request, long witnessed) {
    if (replica.appliedState().forgottenNumber(request, witnessed).isEmpty()) {
      return true;
    }
    Optional<CatalogState> current = replica.currentState();
    if (current.isEmpty()) {
      return false;
    }
    OptionalLong forgotten = current.get().forgottenNumber(request, witnessed);

    return forgotten.isEmpty()
        || answer(replica, new MembershipCatalogCommand.VerifyNumber(forgotten.getAsLong()))
            .isPresent();
  }

  private <R> Optional<EncodedMessage> reply(
      RaftReplica replica, CatalogRequest<R> request, RpcDelivery delivery) {
    Optional<R> result =
        switch (request) {
          case CatalogCommand<R> command -> answer(replica, command);
          case CatalogRead<R> query ->
              replica.read(state -> locations.decryptIn(state.read(query, delivery::isAbandoned)));
        };
    return result.map(
        answer -> CatalogRequestCodec.answer(request, answer, replica.appliedState().lastNumber()));
  }

  private <R> Optional<R> answer(RaftReplica replica, CatalogCommand<R> command) {
    return replica
        .appliedState()
        .propose(
            locations.encryptIn(command),
            CommandLog.of(
                each ->
                    clock.now().flatMap(now -> replica.apply(each, now, smallestHeap.bytes()))));
  }

  private CatalogReply backup(BackupPosition position, RpcDelivery delivery) {
    long start = System.nanoTime();
    delivery.progressesWhile(() -> System.nanoTime() - start < LONGEST_BACKUP_STEP.toNanos());
    try {
      if (position.getOffset() == 0) {
        Optional<CatalogImage> image =
            runningMember.get().flatMap(member -> imageFor(position, member.replica()));
        if (image.isEmpty()) {
          return declined();
        }
        backups.begin(position.getBackup(), image.get());
      }

      return backups
          .chunk(position.getBackup(), position.getOffset())
          .map(bytes -> answered(UnsafeByteOperations.unsafeWrap(bytes)))
          .orElseGet(this::declined);
    } catch (IOException e) {
      throw new StowageException(SqlState.IO_ERROR, "the backup broke off: " + e.getMessage(), e);
    }
  }

  private Optional<CatalogImage> imageFor(BackupPosition start, RaftReplica replica) {
    ReplicaCatalogCommand pin =
        start.hasName()
            ? new ReplicaCatalogCommand.PinNamedBackup(
                start.getBackup(), start.getName(), start.getReplacesNamesakes())
            : new ReplicaCatalogCommand.PinBackup(start.getBackup());
    return replica
        .currentState()
        .filter(state -> !state.isTrusted() || isMigrated(replica))
        .flatMap(
            state ->
                state.backUp(
                    start.getBackup(),
                    () -> {
                      var _ = answer(replica, pin);
                    }));
  }

  private CatalogReply declined() {
    return CatalogReply.newBuilder().setDeclined(status()).build();
  }

  private static CatalogReply answered(ByteString answer) {
    return CatalogReply.newBuilder().setAnswer(answer).build();
  }

  /** A refusal here changes nothing, so the members need not agree on it. */
  private void requireRoomForRequest(int bytes) {
    if (bytes <= CatalogMemoryLimit.SMALL_REQUEST_BYTES) {
      return;
    }
    long largest =
        runningMember
            .get()
            .flatMap(member -> member.replica().currentState())
            .map(
                state -> CatalogMemoryLimit.largestRequest(smallestHeap.bytes(), state.usedBytes()))
            .orElse(Long.MAX_VALUE);
    if (bytes > largest) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a request of %,d bytes is more than the catalog has room for; use a shorter statement or fewer files, or give its members more memory"
              .formatted(bytes));
    }
  }
}
