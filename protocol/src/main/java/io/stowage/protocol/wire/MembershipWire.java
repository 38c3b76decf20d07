package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueWire.each;

import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.CoordinatorLink.Registration;
import io.stowage.protocol.link.CoordinatorLink.Standing;
import io.stowage.protocol.link.CoordinatorLink.Testimony;
import io.stowage.protocol.link.CoordinatorLink.Verdict;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.VersionWire;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Converts registrations, heartbeat replies and other membership records to protobuf messages and
 * back.
 */
public final class MembershipWire {
  private MembershipWire() {}

  public static MembershipProto.Registration encode(Registration registration) {
    var message =
        MembershipProto.Registration.newBuilder()
            .setWorker(registration.worker().name())
            .setAddress(registration.address().toString())
            .setMachine(registration.machine())
            .setRack(registration.rack())
            .setCores(registration.cores())
            .setMemory(registration.memory())
            .setToken(registration.token())
            .setRelease(VersionWire.encode(registration.release()));
    registration.origin().map(MembershipWire::encode).ifPresent(message::setOrigin);
    return message.build();
  }

  public static Registration decode(MembershipProto.Registration message) {
    return new Registration(
        new WorkerId(message.getWorker()),
        Address.parse(message.getAddress()),
        message.getMachine(),
        message.getRack(),
        message.getCores(),
        message.getMemory(),
        message.getToken(),
        VersionWire.decode(message.getRelease()),
        message.hasOrigin() ? Optional.of(decode(message.getOrigin())) : Optional.empty());
  }

  public static MembershipProto.Origin encode(Origin origin) {
    return MembershipProto.Origin.newBuilder()
        .setFoundedAtMillis(origin.foundedAtMillis())
        .setToken(origin.token())
        .build();
  }

  public static Origin decode(MembershipProto.Origin message) {
    return new Origin(message.getFoundedAtMillis(), message.getToken());
  }

  public static MembershipProto.Member encode(Member member) {
    return MembershipProto.Member.newBuilder()
        .setWorker(member.worker().name())
        .setIncarnation(member.incarnation())
        .setOrigin(encode(member.origin()))
        .build();
  }

  public static Member decode(MembershipProto.Member message) {
    return new Member(
        new WorkerId(message.getWorker()), message.getIncarnation(), decode(message.getOrigin()));
  }

  public static MembershipProto.DatedFiles encode(Member member, long asOf, List<FileId> files) {
    return MembershipProto.DatedFiles.newBuilder()
        .setCopies(encode(member, files))
        .setAsOf(asOf)
        .build();
  }

  public static MembershipProto.MemberFiles encode(Member member, List<FileId> files) {
    return MembershipProto.MemberFiles.newBuilder()
        .setMember(encode(member))
        .setFiles(FileWire.encodeIds(files))
        .build();
  }

  public static MembershipProto.Standing encode(Standing standing) {
    return MembershipProto.Standing.newBuilder()
        .setCurrent(standing.current())
        .setCoordinator(standing.coordinator())
        .addAllCoordinators(each(standing.coordinators(), Address::toString))
        .addAllDeadWorkers(each(standing.deadWorkers(), WorkerId::name))
        .build();
  }

  public static Standing decode(MembershipProto.Standing message) {
    return new Standing(
        message.getCurrent(),
        message.getCoordinator(),
        each(message.getCoordinatorsList(), Address::parse),
        each(message.getDeadWorkersList(), WorkerId::new));
  }

  public static MembershipProto.Verdict encode(Verdict verdict) {
    return MembershipProto.Verdict.newBuilder()
        .setAsOf(verdict.asOf())
        .setDead(FileWire.encodeIds(verdict.dead()))
        .setGivenUp(FileWire.encodeIds(verdict.givenUp()))
        .addAllSuspects(verdict.suspects())
        .build();
  }

  public static Verdict decode(MembershipProto.Verdict message) {
    return new Verdict(
        message.getAsOf(),
        FileWire.decode(message.getDead()),
        FileWire.decode(message.getGivenUp()),
        message.getSuspectsList());
  }

  public static MembershipProto.Testimony encode(Testimony testimony) {
    return MembershipProto.Testimony.newBuilder()
        .setCoordinator(testimony.coordinator())
        .addAllSilent(testimony.silent())
        .build();
  }

  public static Testimony decode(MembershipProto.Testimony message) {
    return new Testimony(message.getCoordinator(), Set.copyOf(message.getSilentList()));
  }
}
