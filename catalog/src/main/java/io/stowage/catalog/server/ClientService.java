package io.stowage.catalog.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.catalog.codec.RequestCodec;
import io.stowage.catalog.raft.Replica;
import io.stowage.catalog.request.Command;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.catalog.state.CatalogState;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.remote.CatalogCalls;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Service;
import io.stowage.protocol.version.Release;
import io.stowage.protocol.version.VersionWire;
import io.stowage.protocol.wire.CatalogProto.BackupPosition;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.CoordinatorAddresses;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import io.stowage.protocol.wire.MembershipWire;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Serves the catalog's clients. It answers a request if this member leads, and otherwise tells the
 * client which member does.
 */
final class ClientService {
  private final CatalogConfig config;
  private final QuorumClock clock;
  private final Supplier<Optional<Member>> living;
  private final Supplier<String> whileStopped;
  private final Backups backups;

  /** While the member is not running, {@code whileStopped} supplies the reason. */
  ClientService(
      CatalogConfig config,
      QuorumClock clock,
      Supplier<Optional<Member>> living,
      Supplier<String> whileStopped) {
    this.whileStopped = whileStopped;
    this.clock = clock;
    this.config = config;
    this.living = living;
    backups = new Backups(config.data());
  }

  Service service() {
    return new Service(CatalogCalls.SERVICE)
        .answers(CatalogCalls.CALL, this::call)
        .answers(CatalogCalls.BACKUP, this::backup)
        .answers(CatalogCalls.DESCRIBE, _ -> status())
        .answers(CatalogCalls.LIST_COORDINATORS, _ -> coordinators());
  }

  MemberStatus status() {
    MemberStatus.Builder status =
        MemberStatus.newBuilder()
            .setName(config.name())
            .setMachine(config.machine())
            .setRelease(VersionWire.encode(Release.CURRENT))
            .setDetail(whileStopped.get());
    living
        .get()
        .ifPresent(
            member -> {
              Optional<Address> leader = member.replica().leader();
              boolean votes = member.standing().votes();
              status
                  .setUp(votes && leader.isPresent())
                  .setLeader(leader.map(Address::toString).orElse(""))
                  .setDetail(
                      votes && leader.isEmpty()
                          ? "waiting for a majority to elect a leader"
                          : Member.describe(member.standing()));
            });
    return status.build();
  }

  boolean isUp() {
    return status().getUp()
        && living.get().filter(member -> member.replica().reachesMajority()).isPresent();
  }

  private CoordinatorAddresses coordinators() {
    CoordinatorAddresses.Builder list = CoordinatorAddresses.newBuilder();
    living
        .get()
        .flatMap(member -> member.replica().currentState())
        .flatMap(state -> state.read(new Query.ReadTopology(0)))
        .ifPresent(
            topology ->
                topology
                    .coordinators()
                    .forEach(each -> list.addAddresses(each.address().toString())));
    return list.build();
  }

  private CatalogReply call(CatalogCall call) {
    Request<?> request = RequestCodec.decode(call.getRequest().toByteArray());
    return living
        .get()
        .map(Member::replica)
        .filter(
            replica ->
                !call.hasOrigin() || isMeant(replica, MembershipWire.decode(call.getOrigin())))
        .flatMap(replica -> answer(replica, request))
        .map(answer -> answered(UnsafeByteOperations.unsafeWrap(answer)))
        .orElseGet(this::declined);
  }

  /**
   * Checks that the caller expects this catalog's origin, and throws if not. Returns false if only
   * the leader can tell.
   */
  private boolean isMeant(Replica replica, Origin origin) {
    return replica.stemsFrom(origin)
        || answer(replica, new NodeCommand.Present(origin)).isPresent();
  }

  private <R> Optional<byte[]> answer(Replica replica, Request<R> request) {
    Optional<R> answer =
        switch (request) {
          case Command<R> command -> clock.now().flatMap(now -> replica.apply(command, now));
          case Query<R> query -> replica.currentState().map(state -> state.read(query));
        };
    return answer.map(value -> RequestCodec.encodeReply(request, value));
  }

  private CatalogReply backup(BackupPosition position) {
    try {
      if (position.getOffset() == 0) {
        Optional<CatalogState> state =
            living.get().flatMap(member -> member.replica().currentState());
        if (state.isEmpty()) {
          return declined();
        }
        backups.begin(position.getBackup(), state.get());
      }
      return backups
          .stretch(position.getBackup(), position.getOffset())
          .map(bytes -> answered(UnsafeByteOperations.unsafeWrap(bytes)))
          .orElseGet(this::declined);
    } catch (IOException e) {
      throw new StowageException(SqlState.IO_ERROR, "the backup broke off: " + e.getMessage(), e);
    }
  }

  private CatalogReply declined() {
    return CatalogReply.newBuilder().setDeclined(status()).build();
  }

  private static CatalogReply answered(ByteString answer) {
    return CatalogReply.newBuilder().setAnswer(answer).build();
  }
}
