package io.stowage.catalog.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.stowage.catalog.codec.FileSignature;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ImageProto.Part;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RecordsProto;
import io.stowage.catalog.history.HistoryImage;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.table.Lineage;
import io.stowage.catalog.table.LineageFormat;
import io.stowage.protocol.version.VersionWire;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes an image as a stream of small messages, so that neither writing nor reading needs a second
 * copy of the catalog in memory.
 */
final class ImageFormat {
  static final ProtoCodec<CatalogImage.Head, ImageProto.Head> HEAD =
      new ProtoCodec<>(CatalogImage.Head.class, ImageProto.Head.getDefaultInstance());
  static final ProtoCodec<Job, RecordsProto.Job> JOB =
      new ProtoCodec<>(Job.class, RecordsProto.Job.getDefaultInstance());
  private static final int BUFFER_BYTES = 1 << 16;

  private ImageFormat() {}

  static void write(CatalogImage image, OutputStream stream) throws IOException {
    FileSignature.write(stream);
    CodedOutputStream out = CodedOutputStream.newInstance(stream, BUFFER_BYTES);
    out.writeMessageNoTag(Part.newBuilder().setHead(HEAD.toMessage(image.head)).build());
    for (Job job : image.unfinished) {
      out.writeMessageNoTag(Part.newBuilder().setJob(JOB.toMessage(job)).build());
    }
    for (var blocks = image.history.toMessages().iterator(); blocks.hasNext(); ) {
      out.writeMessageNoTag(Part.newBuilder().setRecordBlock(blocks.next()).build());
    }
    var tables = new LineageFormat.Encoder();
    for (Lineage lineage : image.lineages.values()) {
      out.writeMessageNoTag(Part.newBuilder().setLineage(tables.encode(lineage)).build());
    }
    out.flush();
  }

  static CatalogImage read(InputStream stream) throws IOException {
    FileSignature.require(stream, "this image of a catalog");
    CodedInputStream in = CodedInputStream.newInstance(stream, BUFFER_BYTES);
    CatalogImage.Head head = HEAD.fromMessage(nextPart(in).getHead());
    List<Job> jobs = new ArrayList<>();
    var history = new HistoryImage.Reader();
    Map<String, Lineage> lineages = new TreeMap<>();
    var tables = new LineageFormat.Decoder();
    while (!in.isAtEnd()) {
      Part part = nextPart(in);
      switch (part.getKindCase()) {
        case JOB -> jobs.add(JOB.fromMessage(part.getJob()));
        case RECORD_BLOCK -> history.add(part.getRecordBlock());
        case LINEAGE -> {
          Lineage lineage = tables.decode(part.getLineage());
          lineages.put(lineage.versions().getFirst().table().name(), lineage);
        }
        case HEAD, KIND_NOT_SET -> throw new IOException("the image has a part out of place");
      }
    }
    return new CatalogImage(head, jobs, history.image(), lineages);
  }

  private static Part nextPart(CodedInputStream in) throws IOException {
    in.resetSizeCounter();
    return VersionWire.parseExactly(in.readBytes(), Part.getDefaultInstance());
  }
}
