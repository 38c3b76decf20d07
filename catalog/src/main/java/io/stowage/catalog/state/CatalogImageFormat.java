package io.stowage.catalog.state;

import com.google.common.collect.Iterators;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.audit.AuditLog;
import io.stowage.catalog.codec.CatalogFileSignature;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ImageProto.ImagePart;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RecordsProto;
import io.stowage.catalog.codec.RequestsProto;
import io.stowage.catalog.history.JobHistoryImage;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.ObjectDefinition;
import io.stowage.catalog.schema.Workspace;
import io.stowage.catalog.table.HistoryImage;
import io.stowage.catalog.table.KeptFileGroup;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.catalog.table.TableVersionSetFormat;
import io.stowage.protocol.version.VersionedMessageCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Writes an image as a stream of small messages, so that neither writing nor reading needs a second
 * copy of the catalog in memory.
 */
final class CatalogImageFormat {
  static final ProtoCodec<CatalogImage.ImageHeader, ImageProto.ImageHeader> HEAD =
      new ProtoCodec<>(CatalogImage.ImageHeader.class, ImageProto.ImageHeader.getDefaultInstance());
  static final ProtoCodec<JobRecord, RecordsProto.JobRecord> JOB =
      new ProtoCodec<>(JobRecord.class, RecordsProto.JobRecord.getDefaultInstance());
  private static final ProtoCodec<ObjectDefinition, ImageProto.ObjectDefinition> DEFINITION =
      new ProtoCodec<>(ObjectDefinition.class, ImageProto.ObjectDefinition.getDefaultInstance());
  private static final ProtoCodec<Workspace.WorkspaceImage, ImageProto.Workspace> WORKSPACE =
      new ProtoCodec<>(Workspace.WorkspaceImage.class, ImageProto.Workspace.getDefaultInstance());

  private static final ProtoCodec<JobCatalogCommand.StageFiles, RequestsProto.StageFiles> STAGED =
      new ProtoCodec<>(
          JobCatalogCommand.StageFiles.class, RequestsProto.StageFiles.getDefaultInstance());

  private static final ProtoCodec<TableGrant, RecordsProto.TableGrant> GRANT =
      new ProtoCodec<>(TableGrant.class, RecordsProto.TableGrant.getDefaultInstance());

  private static final ProtoCodec<HistoryImage.WorkerHoldings, ImageProto.WorkerHoldings> HOLDINGS =
      new ProtoCodec<>(
          HistoryImage.WorkerHoldings.class, ImageProto.WorkerHoldings.getDefaultInstance());

  private static final ProtoCodec<AuditLog.Head, ImageProto.AuditHead> AUDIT =
      new ProtoCodec<>(AuditLog.Head.class, ImageProto.AuditHead.getDefaultInstance());

  private static final int NAMES_PER_PART = 1000;
  private static final int BUFFER_BYTES = 1 << 16;

  private CatalogImageFormat() {}

  static void write(CatalogImage image, OutputStream stream) throws IOException {
    CatalogFileSignature.write(stream);
    CodedOutputStream out = CodedOutputStream.newInstance(stream, BUFFER_BYTES);
    writeHead(image.head, out);
    for (JobRecord job : image.unfinished) {
      out.writeMessageNoTag(ImagePart.newBuilder().setJob(JOB.toMessage(job)).build());
    }
    for (JobCatalogCommand.StageFiles page : image.stagedFiles) {
      out.writeMessageNoTag(ImagePart.newBuilder().setStagedFiles(STAGED.toMessage(page)).build());
    }
    for (var blocks = image.history.toMessages().iterator(); blocks.hasNext(); ) {
      out.writeMessageNoTag(ImagePart.newBuilder().setRecordBlock(blocks.next()).build());
    }
    for (var results = image.history.resultMessages().iterator(); results.hasNext(); ) {
      out.writeMessageNoTag(ImagePart.newBuilder().setKeptResults(results.next()).build());
    }
    var tables = new TableVersionSetFormat.Encoder();
    for (var table : image.lineages.entrySet()) {
      var message = tables.encode(table.getValue()).toBuilder().setKey(table.getKey());
      out.writeMessageNoTag(ImagePart.newBuilder().setVersionSet(message).build());
    }
    writeTableHistory(image.tableHistory, out);
    writeDirectory(image.schemas.directory(), out);
    for (ObjectDefinition definition : image.schemas.definitions()) {
      out.writeMessageNoTag(
          ImagePart.newBuilder().setDefinition(DEFINITION.toMessage(definition)).build());
    }
    for (Workspace.WorkspaceImage workspace : image.schemas.workspaces()) {
      out.writeMessageNoTag(
          ImagePart.newBuilder().setWorkspace(WORKSPACE.toMessage(workspace)).build());
    }
    writePages(image.schemas.nights(), ImagePart.Builder::setNightPage, out);
    AuditLog.Image audit = image.schemas.audit();
    if (!audit.head().equals(AuditLog.Head.EMPTY)) {
      out.writeMessageNoTag(
          ImagePart.newBuilder().setAuditHead(AUDIT.toMessage(audit.head())).build());
    }
    writePages(audit.blocks(), ImagePart.Builder::setAuditPage, out);
    out.flush();
  }

  private static void writePages(
      PagedSortedMap map,
      BiFunction<ImagePart.Builder, ByteString, ImagePart.Builder> field,
      CodedOutputStream out)
      throws IOException {
    for (Iterator<byte[]> pages = map.pages(); pages.hasNext(); ) {
      ByteString page = UnsafeByteOperations.unsafeWrap(pages.next());
      out.writeMessageNoTag(field.apply(ImagePart.newBuilder(), page).build());
    }
  }

  /** In the head, each grant would repeat its object's key, and so would its copy in memory. */
  private static void writeHead(CatalogImage.ImageHeader head, CodedOutputStream out)
      throws IOException {

    out.writeMessageNoTag(
        ImagePart.newBuilder().setHead(HEAD.toMessage(head.withGrants(List.of()))).build());
    for (var object : Multimaps.index(head.grants(), TableGrant::table).asMap().entrySet()) {
      var message = ImageProto.ObjectGrants.newBuilder().setKey(object.getKey());
      object.getValue().forEach(grant -> message.addGrants(GRANT.toMessage(grant.on(""))));
      out.writeMessageNoTag(ImagePart.newBuilder().setGrants(message).build());
    }
  }

  private static void writeTableHistory(HistoryImage history, CodedOutputStream out)
      throws IOException {
    writePages(history.pages(), ImagePart.Builder::setHistoryPage, out);
    for (KeptFileGroup kept : history.unpacked()) {
      out.writeMessageNoTag(ImagePart.newBuilder().setUnpackedKeptFiles(kept.toImage()).build());
    }
    if (history.pages().bytes() > 0) {
      out.writeMessageNoTag(
          ImagePart.newBuilder().setHoldings(HOLDINGS.toMessage(history.holdings())).build());
    }
  }

  private static void writeDirectory(ObjectDirectory.Image directory, CodedOutputStream out)
      throws IOException {
    Iterator<Map.Entry<String, Long>> names = directory.ids().entrySet().iterator();
    do {
      var message = ImageProto.ObjectDirectory.newBuilder().setLastId(directory.lastId());
      Iterators.limit(names, NAMES_PER_PART)
          .forEachRemaining(name -> message.putIds(name.getKey(), name.getValue()));
      out.writeMessageNoTag(ImagePart.newBuilder().setDirectory(message).build());
    } while (names.hasNext());
  }

  static CatalogImage read(InputStream stream) throws IOException {
    CatalogFileSignature.require(stream, "this image of a catalog");
    CodedInputStream in = CodedInputStream.newInstance(stream, BUFFER_BYTES);
    CatalogImage.ImageHeader head = HEAD.fromMessage(nextPart(in).getHead());
    List<TableGrant> grants = new ArrayList<>(head.grants());
    List<JobRecord> jobs = new ArrayList<>();
    List<JobCatalogCommand.StageFiles> staged = new ArrayList<>();
    var history = new JobHistoryImage.Reader();
    Map<String, TableVersionSet> versionSets = new TreeMap<>();
    var tables = new TableVersionSetFormat.Decoder();
    var pages = new PagedSortedMap.Loader();
    var nights = new PagedSortedMap.Loader();
    AuditLog.Head audit = AuditLog.Head.EMPTY;
    var auditBlocks = new PagedSortedMap.Loader();
    List<KeptFileGroup> unpacked = new ArrayList<>();
    HistoryImage.WorkerHoldings holdings = HistoryImage.EMPTY.holdings();
    long lastId = 0;
    Map<String, Long> ids = new TreeMap<>();
    List<ObjectDefinition> definitions = new ArrayList<>();
    List<Workspace.WorkspaceImage> workspaces = new ArrayList<>();
    while (!in.isAtEnd()) {
      ImagePart part = nextPart(in);
      switch (part.getKindCase()) {
        case GRANTS -> {
          String key = part.getGrants().getKey();
          part.getGrants()
              .getGrantsList()
              .forEach(each -> grants.add(GRANT.fromMessage(each).on(key)));
        }
        case JOB -> jobs.add(JOB.fromMessage(part.getJob()));
        case STAGED_FILES -> staged.add(STAGED.fromMessage(part.getStagedFiles()));
        case RECORD_BLOCK -> history.add(part.getRecordBlock());
        case KEPT_RESULTS -> history.add(part.getKeptResults());
        case VERSION_SET -> {
          TableVersionSet versionSet = tables.decode(part.getVersionSet());
          versionSets.put(
              part.getVersionSet().hasKey()
                  ? part.getVersionSet().getKey()
                  : versionSet.versions().getFirst().table().name(),
              versionSet);
        }
        case HISTORY_PAGE -> pages.add(part.getHistoryPage().toByteArray());
        case NIGHT_PAGE -> nights.add(part.getNightPage().toByteArray());
        case AUDIT_HEAD -> audit = AUDIT.fromMessage(part.getAuditHead());
        case AUDIT_PAGE -> auditBlocks.add(part.getAuditPage().toByteArray());
        case HOLDINGS -> holdings = HOLDINGS.fromMessage(part.getHoldings());
        case UNPACKED_KEPT_FILES ->
            unpacked.add(KeptFileGroup.fromImage(part.getUnpackedKeptFiles()));
        case DIRECTORY -> {
          lastId = part.getDirectory().getLastId();
          ids.putAll(part.getDirectory().getIdsMap());
        }
        case DEFINITION -> definitions.add(DEFINITION.fromMessage(part.getDefinition()));
        case WORKSPACE -> workspaces.add(WORKSPACE.fromMessage(part.getWorkspace()));
        case HEAD, KIND_NOT_SET -> throw new IOException("the image has a part out of place");
      }
    }
    var schemas =
        new CatalogImage.SchemaImage(
            new ObjectDirectory.Image(lastId, ids),
            definitions,
            workspaces,
            nights.build(),
            new AuditLog.Image(audit, auditBlocks.build()));
    return new CatalogImage(
        head.withGrants(grants),
        jobs,
        staged,
        history.image(),
        versionSets,
        new HistoryImage(pages.build(), unpacked, holdings),
        schemas);
  }

  private static ImagePart nextPart(CodedInputStream in) throws IOException {
    in.resetSizeCounter();
    return VersionedMessageCodec.parseExactly(in.readBytes(), ImagePart.getDefaultInstance());
  }
}
