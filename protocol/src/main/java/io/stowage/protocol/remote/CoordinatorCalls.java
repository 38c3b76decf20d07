package io.stowage.protocol.remote;

import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.rpc.Method;
import io.stowage.protocol.wire.MembershipProto;
import io.stowage.protocol.wire.PlanProto.Nothing;

/** The calls of {@link CoordinatorLink}, which says what they mean. */
final class CoordinatorCalls {
  static final String SERVICE = "the coordinator";

  static final Method<MembershipProto.Registration, MembershipProto.Member> REGISTER =
      Method.of("register", MembershipProto.Registration.parser(), MembershipProto.Member.parser());
  static final Method<MembershipProto.MemberFiles, MembershipProto.Standing> REPORT_INVENTORY =
      Method.of(
          "report inventory",
          MembershipProto.MemberFiles.parser(),
          MembershipProto.Standing.parser());
  static final Method<MembershipProto.Beat, MembershipProto.Standing> HEARTBEAT =
      Method.of("heartbeat", MembershipProto.Beat.parser(), MembershipProto.Standing.parser());
  static final Method<MembershipProto.DatedFiles, MembershipProto.Verdict> FIND_GARBAGE =
      Method.of(
          "find garbage", MembershipProto.DatedFiles.parser(), MembershipProto.Verdict.parser());
  static final Method<MembershipProto.DatedFiles, Nothing> CONFIRM_DISCARDED =
      Method.of("confirm discarded", MembershipProto.DatedFiles.parser(), Nothing.parser());
  static final Method<Nothing, MembershipProto.Testimony> CONSULT =
      Method.of("consult", Nothing.parser(), MembershipProto.Testimony.parser());

  private CoordinatorCalls() {}
}
