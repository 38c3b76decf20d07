package io.stowage.catalog.table;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.codec.RecordsProto;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.table.AttemptFileGroup.Attribute;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.wire.LayoutMessageCodec;
import io.stowage.protocol.wire.TableMessageCodec;
import io.stowage.protocol.wire.ValueMessageCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Encodes and decodes the tables of a snapshot. A scheme or a list of holders is written in full
 * where it first occurs, and by number after that, so one encoder or decoder must handle a whole
 * snapshot, in order.
 */
public final class TableVersionSetFormat {
  private static final ProtoCodec<TableGoals, RecordsProto.TableGoals> GOALS =
      new ProtoCodec<>(TableGoals.class, RecordsProto.TableGoals.getDefaultInstance());

  private TableVersionSetFormat() {}

  /** Turns the tables of one snapshot into messages. */
  public static final class Encoder {
    private final Map<Scheme, Integer> schemes = new HashMap<>();
    private final Map<List<WorkerId>, Integer> holderLists = new HashMap<>();

    public ImageProto.TableVersionSet encode(TableVersionSet versionSet) {
      var message = ImageProto.TableVersionSet.newBuilder();
      versionSet.current().map(Encoder::version).ifPresent(message::setCurrent);
      versionSet.versions().stream()
          .skip(message.hasCurrent() ? 1 : 0)
          .map(Encoder::version)
          .forEach(message::addRetired);
      for (AttemptFileGroup group : new TreeMap<>(versionSet.groups()).values()) {
        message.addGroups(group(group, message));
      }
      if (!versionSet.goals().equals(TableGoals.NONE)) {
        message.setGoals(GOALS.toMessage(versionSet.goals()));
      }
      return message.build();
    }

    static ImageProto.TableVersionSet.TableVersion version(TableVersion version) {
      var message =
          ImageProto.TableVersionSet.TableVersion.newBuilder()
              .setTable(TableMessageCodec.encode(version.table()))
              .setLineage(version.lineage())
              .putAllMembers(bits(version.files()));
      version
          .deletionVectors()
          .byDataFile()
          .forEach(
              (file, vector) ->
                  message
                      .addDeletionVectorsBuilder()
                      .setFile(TableMessageCodec.encode(file))
                      .setVector(TableMessageCodec.encode(vector)));
      version.formerCuts().map(LayoutMessageCodec::encode).ifPresent(message::setFormerCuts);
      if (version.number() != version.table().dataVersion()) {
        message.setNumber(version.number());
      }
      version
          .layouts()
          .forEach(
              (name, layout) ->
                  message
                      .addLayoutsBuilder()
                      .setName(name)
                      .putAllFiles(bits(layout.files()))
                      .putAllRemainder(bits(layout.remainder())));
      return message.build();
    }

    static Map<Long, ByteString> bits(StoredFileSet files) {
      return Maps.transformValues(
          files.positions(), bits -> ByteString.copyFrom(bits.toByteArray()));
    }

    private ImageProto.TableVersionSet.AttemptFileGroup group(
        AttemptFileGroup group, ImageProto.TableVersionSet.Builder table) {
      Consumer<Scheme> addScheme = scheme -> table.addNewSchemes(LayoutMessageCodec.encode(scheme));
      Consumer<List<WorkerId>> addHolders =
          holders ->
              table
                  .addNewHoldersBuilder()
                  .addAllWorkers(holders.stream().map(WorkerId::name).toList());
      var message =
          ImageProto.TableVersionSet.AttemptFileGroup.newBuilder().setAttempt(group.attempt);
      group.edges.ifPresent(edges -> message.setEdges(number(schemes, edges, addScheme)));
      long previous = 0;
      for (int i = 0; i < group.size(); i++) {
        group.subpartition(i).map(ValueMessageCodec::encode).ifPresent(message::addSubpartitions);
        long step = AttemptFileGroup.name(group.id(i)) - previous;
        previous += step;
        message
            .addNameSteps(step)
            .addFirstPartitions((int) group.get(i, Attribute.FIRST_PARTITION))
            .addFurtherPartitions((int) group.get(i, Attribute.FURTHER_PARTITIONS))
            .addRows(group.rows(i))
            .addSizes(group.get(i, Attribute.SIZE))
            .addChecksums((int) group.get(i, Attribute.CHECKSUM))
            .addHolders(number(holderLists, group.holders(i), addHolders));
      }
      return message.build();
    }

    private static <T> int number(Map<T, Integer> seen, T value, Consumer<T> ifNew) {
      int next = seen.size();
      int number = seen.computeIfAbsent(value, _ -> next);
      if (number == next) {
        ifNew.accept(value);
      }
      return number;
    }
  }

  /** Turns the messages of one snapshot into tables. */
  public static final class Decoder {
    private final List<Scheme> schemes = new ArrayList<>();
    private final List<List<WorkerId>> holderLists = new ArrayList<>();

    public TableVersionSet decode(ImageProto.TableVersionSet message) {
      for (var scheme : message.getNewSchemesList()) {
        schemes.add(MetadataInterner.scheme(LayoutMessageCodec.decode(scheme)));
      }
      for (var holders : message.getNewHoldersList()) {
        holderLists.add(
            MetadataInterner.holders(
                holders.getWorkersList().stream().map(WorkerId::new).toList()));
      }
      Map<Long, AttemptFileGroup> groups = new HashMap<>();
      message.getGroupsList().forEach(group -> groups.put(group.getAttempt(), group(group)));
      LongFunction<AttemptFileGroup> known = attempt -> Objects.requireNonNull(groups.get(attempt));
      return new TableVersionSet(
          message.hasCurrent()
              ? Optional.of(version(message.getCurrent(), known))
              : Optional.empty(),
          message.getRetiredList().stream().map(retired -> version(retired, known)).toList(),
          groups,
          GOALS.fromMessage(message.getGoals()));
    }

    static TableVersion version(
        ImageProto.TableVersionSet.TableVersion message, LongFunction<AttemptFileGroup> groups) {
      Map<FileId, FileId> vectors = new LinkedHashMap<>();
      for (var each : message.getDeletionVectorsList()) {
        vectors.put(
            TableMessageCodec.decode(each.getFile()), TableMessageCodec.decode(each.getVector()));
      }
      Table table = TableMessageCodec.decode(message.getTable());
      Map<String, TableVersion.LayoutFileSets> layouts = new HashMap<>();
      for (var layout : message.getLayoutsList()) {
        layouts.put(
            layout.getName(),
            new TableVersion.LayoutFileSets(
                files(layout.getFilesMap()), files(layout.getRemainderMap())));
      }
      return new TableVersion(
              table,
              message.hasNumber() ? message.getNumber() : table.dataVersion(),
              files(message.getMembersMap()),
              DeletionVectorIndex.of(vectors, groups),
              layouts,
              message.hasFormerCuts()
                  ? Optional.of(LayoutMessageCodec.decode(message.getFormerCuts()))
                  : Optional.empty())
          .inLineage(message.getLineage());
    }

    static StoredFileSet files(Map<Long, ByteString> bits) {
      return new StoredFileSet(
          new TreeMap<>(Maps.transformValues(bits, bytes -> BitSet.valueOf(bytes.toByteArray()))));
    }

    private AttemptFileGroup group(ImageProto.TableVersionSet.AttemptFileGroup message) {
      int size = message.getNameStepsCount();
      var group = new AttemptFileGroup.Builder(size);
      List<List<WorkerId>> holders = new ArrayList<>(size);
      long name = 0;
      for (int i = 0; i < size; i++) {
        name += message.getNameSteps(i);
        group
            .setName(i, name)
            .set(i, Attribute.FIRST_PARTITION, message.getFirstPartitions(i))
            .set(i, Attribute.FURTHER_PARTITIONS, message.getFurtherPartitions(i))
            .set(i, Attribute.ROWS, message.getRows(i))
            .set(i, Attribute.SIZE, message.getSizes(i))
            .set(i, Attribute.CHECKSUM, message.getChecksums(i));
        if (message.getSubpartitionsCount() > 0) {
          group.setSubpartition(i, ValueMessageCodec.decode(message.getSubpartitions(i)));
        }
        holders.add(holderLists.get(message.getHolders(i)));
      }
      return group.build(
          message.getAttempt(),
          message.hasEdges() ? Optional.of(schemes.get(message.getEdges())) : Optional.empty(),
          holders);
    }
  }
}
