package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ExpressionDecoder.given;
import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorApi.DeletionVerdict;
import io.stowage.protocol.link.CoordinatorApi.MembershipStatus;
import io.stowage.protocol.link.CoordinatorApi.SilentNodeReport;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.CoordinatorApi.WorkerRegistration;
import io.stowage.protocol.link.CordonState;
import io.stowage.protocol.link.WorkerPace;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.VersionedMessageCodec;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Converts registrations, heartbeat replies and other membership records to protobuf messages and
 * back.
 */
public final class MembershipMessageCodec {
  private MembershipMessageCodec() {}

  public static MembershipProto.WorkerRegistration encode(WorkerRegistration registration) {
    var message =
        MembershipProto.WorkerRegistration.newBuilder()
            .setWorker(registration.worker().name())
            .setAddress(registration.address().toString())
            .setMachine(registration.machine())
            .setRack(registration.rack())
            .setKernel(registration.kernel())
            .addAllWitnessed(registration.witnessed())
            .setLostDisks(registration.lostDisks())
            .setCores(registration.cores())
            .setMemory(registration.memory())
            .setToken(registration.token())
            .setRelease(VersionedMessageCodec.encode(registration.release()));
    registration.origin().map(MembershipMessageCodec::encode).ifPresent(message::setOrigin);
    return message.build();
  }

  public static WorkerRegistration decode(MembershipProto.WorkerRegistration message) {
    return new WorkerRegistration(
        new WorkerId(message.getWorker()),
        NodeAddress.parse(message.getAddress()),
        message.getMachine(),
        message.getRack(),
        message.getCores(),
        message.getMemory(),
        message.getToken(),
        VersionedMessageCodec.decode(message.getRelease()),
        message.hasOrigin() ? Optional.of(decode(message.getOrigin())) : Optional.empty(),
        message.getKernel(),
        message.getWitnessedList(),
        message.getLostDisks());
  }

  public static MembershipProto.CatalogOrigin encode(CatalogOrigin origin) {
    return MembershipProto.CatalogOrigin.newBuilder()
        .setFoundedAtMillis(origin.foundedAtMillis())
        .setToken(origin.token())
        .build();
  }

  public static CatalogOrigin decode(MembershipProto.CatalogOrigin message) {
    return new CatalogOrigin(message.getFoundedAtMillis(), message.getToken());
  }

  public static MembershipProto.WorkerIncarnation encode(WorkerIncarnation member) {
    return MembershipProto.WorkerIncarnation.newBuilder()
        .setWorker(member.worker().name())
        .setIncarnation(member.incarnation())
        .setOrigin(encode(member.origin()))
        .build();
  }

  public static WorkerIncarnation decode(MembershipProto.WorkerIncarnation message) {
    return new WorkerIncarnation(
        new WorkerId(message.getWorker()), message.getIncarnation(), decode(message.getOrigin()));
  }

  public static MembershipProto.CordonState encode(CordonState cordon) {
    return MembershipProto.CordonState.newBuilder()
        .setKind(
            switch (cordon.kind()) {
              case NONE -> MembershipProto.CordonState.Kind.NONE;
              case CORDONED -> MembershipProto.CordonState.Kind.CORDONED;
              case STOPPING -> MembershipProto.CordonState.Kind.STOPPING;
            })
        .setVersion(cordon.version())
        .build();
  }

  public static CordonState decode(MembershipProto.CordonState message) {
    return new CordonState(
        switch (message.getKind()) {
          case NONE, UNRECOGNIZED -> CordonState.Kind.NONE;
          case CORDONED -> CordonState.Kind.CORDONED;
          case STOPPING -> CordonState.Kind.STOPPING;
        },
        message.getVersion());
  }

  public static MembershipProto.WorkerPace encode(WorkerPace pace) {
    return MembershipProto.WorkerPace.newBuilder()
        .setWantedSeconds((float) pace.wantedSeconds())
        .setObtainedSeconds((float) pace.obtainedSeconds())
        .setReferenceSeconds((float) pace.referenceSeconds())
        .setWakeSeconds((float) pace.wakeSeconds())
        .setRoundTripSeconds((float) pace.roundTripSeconds())
        .setProcessors(pace.processors().id())
        .setUsedShare((float) pace.processors().usedShare())
        .setDiskSeconds((float) pace.diskSeconds())
        .build();
  }

  public static WorkerPace decode(MembershipProto.WorkerPace message) {
    return new WorkerPace(
        message.getWantedSeconds(),
        message.getObtainedSeconds(),
        message.getReferenceSeconds(),
        message.getWakeSeconds(),
        message.getRoundTripSeconds(),
        new WorkerPace.Processors(message.getProcessors(), message.getUsedShare()),
        message.getDiskSeconds());
  }

  public static MembershipProto.FilesAsOf encode(
      WorkerIncarnation member, long asOf, List<FileId> files) {
    return MembershipProto.FilesAsOf.newBuilder()
        .setCopies(encode(member, files))
        .setAsOf(asOf)
        .build();
  }

  public static MembershipProto.MemberFiles encode(WorkerIncarnation member, List<FileId> files) {
    return MembershipProto.MemberFiles.newBuilder()
        .setMember(encode(member))
        .setFiles(FileMessageCodec.encodeIds(files))
        .build();
  }

  public static MembershipProto.InventoryPage encode(
      WorkerIncarnation member, FileIdRange range, List<FileId> files) {
    var message = MembershipProto.InventoryPage.newBuilder().setFiles(encode(member, files));
    range.from().map(TableMessageCodec::encode).ifPresent(message::setFrom);
    range.before().map(TableMessageCodec::encode).ifPresent(message::setBefore);
    return message.build();
  }

  public static FileIdRange rangeOf(MembershipProto.InventoryPage message) {
    return new FileIdRange(
        given(message.hasFrom(), message.getFrom()).map(TableMessageCodec::decode),
        given(message.hasBefore(), message.getBefore()).map(TableMessageCodec::decode));
  }

  public static MembershipProto.MembershipStatus encode(MembershipStatus status) {
    return MembershipProto.MembershipStatus.newBuilder()
        .setCurrent(status.current())
        .setCoordinator(status.coordinator())
        .addAllCoordinators(each(status.coordinators(), NodeAddress::toString))
        .addAllDeadWorkers(each(status.deadWorkers(), WorkerId::name))
        .addAllSilentWorkers(each(status.silentWorkers(), WorkerId::name))
        .addAllSlowWorkers(each(status.slowWorkers(), WorkerId::name))
        .build();
  }

  public static MembershipStatus decode(MembershipProto.MembershipStatus message) {
    return new MembershipStatus(
        message.getCurrent(),
        message.getCoordinator(),
        each(message.getCoordinatorsList(), NodeAddress::parse),
        each(message.getDeadWorkersList(), WorkerId::new),
        each(message.getSilentWorkersList(), WorkerId::new),
        each(message.getSlowWorkersList(), WorkerId::new));
  }

  public static MembershipProto.DeletionVerdict encode(DeletionVerdict verdict) {
    return MembershipProto.DeletionVerdict.newBuilder()
        .setAsOf(verdict.asOf())
        .setDead(FileMessageCodec.encodeIds(verdict.dead()))
        .setRevoked(FileMessageCodec.encodeIds(verdict.revoked()))
        .setRecalled(FileMessageCodec.encodeFiles(verdict.recalled()))
        .addAllSuspects(verdict.suspects())
        .addAllDigests(verdict.digests())
        .setWorkers(verdict.workers())
        .build();
  }

  public static DeletionVerdict decode(MembershipProto.DeletionVerdict message) {
    return new DeletionVerdict(
        message.getAsOf(),
        FileMessageCodec.decode(message.getDead()),
        FileMessageCodec.decode(message.getRevoked()),
        FileMessageCodec.decode(message.getRecalled()),
        message.getSuspectsList(),
        message.getDigestsList(),
        message.getWorkers());
  }

  public static MembershipProto.SilentNodeReport encode(SilentNodeReport report) {
    return MembershipProto.SilentNodeReport.newBuilder()
        .setCoordinator(report.coordinator())
        .addAllSilent(report.silent())
        .build();
  }

  public static SilentNodeReport decode(MembershipProto.SilentNodeReport message) {
    return new SilentNodeReport(message.getCoordinator(), Set.copyOf(message.getSilentList()));
  }
}
