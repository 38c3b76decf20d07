package io.stowage.protocol.remote;

import io.stowage.model.external.Location;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.BackupTransferApi;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.wire.BackupProto.BackupTransfer;
import io.stowage.protocol.wire.BackupProto.Transferred;
import io.stowage.protocol.wire.TableMessageCodec;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;

/** The RPC client of a worker's {@link BackupTransferApi}, and the service that it calls. */
public final class BackupTransferRpc implements BackupTransferApi {
  private static final Duration DEADLINE = Duration.ofMinutes(2);

  /** The deadline grows by a second for so many bytes. */
  private static final long SLOWEST_BYTES_PER_SECOND = 256 << 10;

  private static final RpcMethod<BackupTransfer, Transferred> UPLOAD =
      RpcMethod.of("upload", BackupTransfer.parser(), Transferred.parser());
  private static final RpcMethod<BackupTransfer, Transferred> DOWNLOAD =
      RpcMethod.of("download", BackupTransfer.parser(), Transferred.parser());

  private final RpcStub stub;

  public BackupTransferRpc(RpcTransport transport, WorkerId worker, NodeAddress address) {
    stub = new RpcStub(transport, address, serviceOf(worker));
  }

  public static RpcService serve(WorkerId worker, BackupTransferApi own) {
    return new RpcService(serviceOf(worker))
        .answers(UPLOAD, request -> run(request, own::upload))
        .answers(DOWNLOAD, request -> run(request, own::download));
  }

  @Override
  public void upload(Location backup, List<DataFile> files) {
    call(UPLOAD, backup, files);
  }

  @Override
  public void download(Location backup, List<DataFile> files) {
    call(DOWNLOAD, backup, files);
  }

  private void call(
      RpcMethod<BackupTransfer, Transferred> method, Location backup, List<DataFile> files) {
    var request = BackupTransfer.newBuilder().setUrl(backup.url()).putAllOptions(backup.options());
    files.forEach(file -> request.addFiles(TableMessageCodec.encode(file.withoutHolders())));
    var _ =
        stub.call(
            method,
            request.build(),
            DEADLINE.plusSeconds(
                files.stream().mapToLong(DataFile::size).sum() / SLOWEST_BYTES_PER_SECOND));
  }

  private static Transferred run(
      BackupTransfer request, BiConsumer<Location, List<DataFile>> work) {
    work.accept(
        new Location("backup", request.getUrl(), request.getOptionsMap()),
        request.getFilesList().stream().map(TableMessageCodec::decode).toList());
    return Transferred.getDefaultInstance();
  }

  private static String serviceOf(WorkerId worker) {
    return "the backups of " + worker.name();
  }
}
