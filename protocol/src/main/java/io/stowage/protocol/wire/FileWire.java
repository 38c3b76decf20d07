package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueWire.each;

import com.google.protobuf.UnsafeByteOperations;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.Parcel;
import java.util.List;

/** Converts lists of files, and chunks of file transfers, to protobuf messages and back. */
public final class FileWire {
  private FileWire() {}

  public static WorkerProto.Files encodeFiles(List<DataFile> files) {
    return WorkerProto.Files.newBuilder().addAllFiles(each(files, TableWire::encode)).build();
  }

  public static List<DataFile> decode(WorkerProto.Files message) {
    return each(message.getFilesList(), TableWire::decode);
  }

  public static WorkerProto.FileIds encodeIds(List<FileId> ids) {
    return WorkerProto.FileIds.newBuilder().addAllFiles(each(ids, TableWire::encode)).build();
  }

  public static List<FileId> decode(WorkerProto.FileIds message) {
    return each(message.getFilesList(), TableWire::decode);
  }

  public static WorkerProto.Parcel encode(Parcel parcel) {
    var message = WorkerProto.Parcel.newBuilder().setTransfer(parcel.transfer());
    for (Parcel.Part part : parcel.parts()) {
      var encoded =
          WorkerProto.Parcel.Part.newBuilder()
              .setFile(TableWire.encode(part.file()))
              .setOffset(part.offset())
              .setBytes(UnsafeByteOperations.unsafeWrap(part.bytes()));
      message.addParts(part.isCompressed() ? encoded.setLength(part.length()) : encoded);
    }
    return message.build();
  }

  public static Parcel decode(WorkerProto.Parcel message) {
    return new Parcel(
        message.getTransfer(),
        each(
            message.getPartsList(),
            part ->
                new Parcel.Part(
                    TableWire.decode(part.getFile()),
                    part.getOffset(),
                    part.hasLength() ? part.getLength() : part.getBytes().size(),
                    part.getBytes().asReadOnlyByteBuffer())));
  }
}
