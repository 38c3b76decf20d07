package io.stowage.protocol.remote;

import io.stowage.protocol.rpc.Method;
import io.stowage.protocol.wire.CatalogProto.BackupPosition;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.CoordinatorAddresses;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import io.stowage.protocol.wire.PlanProto.Nothing;

/** What coordinators, workers and operators ask of a member of the catalog. */
public final class CatalogCalls {
  public static final String SERVICE = "the catalog's member";

  public static final Method<CatalogCall, CatalogReply> CALL =
      Method.of("call", CatalogCall.parser(), CatalogReply.parser());

  /** A stretch of the leader's state. It is empty after the last. */
  public static final Method<BackupPosition, CatalogReply> BACKUP =
      Method.of("backup", BackupPosition.parser(), CatalogReply.parser());

  public static final Method<Nothing, MemberStatus> DESCRIBE =
      Method.of("describe", Nothing.parser(), MemberStatus.parser());

  /** For a worker that knows only its seeds. Any member but the leader lists none. */
  public static final Method<Nothing, CoordinatorAddresses> LIST_COORDINATORS =
      Method.of("list coordinators", Nothing.parser(), CoordinatorAddresses.parser());

  private CatalogCalls() {}
}
