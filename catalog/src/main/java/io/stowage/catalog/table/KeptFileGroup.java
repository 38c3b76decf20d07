package io.stowage.catalog.table;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.paging.PackedColumns;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.wire.LayoutMessageCodec;
import io.stowage.protocol.wire.TableMessageCodec;
import io.stowage.protocol.wire.ValueMessageCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The files of one attempt in the history. Only those that a kept version holds have holders. It is
 * immutable.
 *
 * @param references how many versions hold each file, in binary: the set at index n has the
 *     positions whose count has bit n
 * @param dataFiles for the position of each kept deletion vector, the file that it belongs to
 */
public record KeptFileGroup(
    AttemptFileGroup files, List<BitSet> references, SortedMap<Integer, FileId> dataFiles) {
  static KeptFileGroup noneOf(AttemptFileGroup files) {
    return new KeptFileGroup(files, List.of(), Collections.emptySortedMap());
  }

  boolean keeps(int index) {
    return index >= 0 && references.stream().anyMatch(digit -> digit.get(index));
  }

  /** How many versions hold a file. */
  int versionsOf(int index) {
    int count = 0;
    for (int n = 0; n < references.size(); n++) {
      count |= references.get(n).get(index) ? 1 << n : 0;
    }
    return count;
  }

  Optional<List<WorkerId>> holders(FileId file) {
    int index = files.indexOf(file);
    return keeps(index) ? Optional.of(files.holders(index)) : Optional.empty();
  }

  Stream<Long> dataAttempts() {
    return dataFiles.values().stream().map(FileId::attempt).distinct();
  }

  /**
   * Counts one more version for some files.
   *
   * @param live the attempt's files, with the holders of all that are live
   * @param dataFileOf the data file of each deletion vector among them
   */
  KeptFileGroup holding(BitSet positions, AttemptFileGroup live, Map<FileId, FileId> dataFileOf) {
    SortedMap<Integer, FileId> linked = new TreeMap<>(dataFiles);
    if (!dataFileOf.isEmpty()) {
      positions.stream().forEach(i -> linked.compute(i, (_, _) -> dataFileOf.get(live.id(i))));
    }
    return of(live, counted(positions, true), linked);
  }

  KeptFileGroup releasing(BitSet positions) {
    List<BitSet> left = counted(positions, false);
    return left.isEmpty() ? noneOf(files) : of(files, left, dataFiles);
  }

  private static KeptFileGroup of(
      AttemptFileGroup files, List<BitSet> references, SortedMap<Integer, FileId> dataFiles) {
    BitSet kept = union(references);
    return new KeptFileGroup(
        files.heldOnlyAt(kept), references, new TreeMap<>(Maps.filterKeys(dataFiles, kept::get)));
  }

  private List<BitSet> counted(BitSet positions, boolean up) {
    List<BitSet> digits = new ArrayList<>(references);
    digits.add(new BitSet());
    BitSet carry = (BitSet) positions.clone();
    for (int n = 0; !carry.isEmpty(); n++) {
      BitSet next = (BitSet) digits.get(n).clone();
      next.xor(carry);
      carry.and(up ? digits.get(n) : next);
      digits.set(n, next);
    }
    while (!digits.isEmpty() && digits.getLast().isEmpty()) {
      digits.removeLast();
    }
    return digits;
  }

  private static BitSet union(List<BitSet> sets) {
    BitSet all = new BitSet();
    sets.forEach(all::or);
    return all;
  }

  /** As a snapshot has it if it is not packed. */
  public ImageProto.UnpackedKeptFiles toImage() {
    return ImageProto.UnpackedKeptFiles.newBuilder()
        .setAttempt(files.attempt)
        .setGroup(toMessage())
        .setAttributes(UnsafeByteOperations.unsafeWrap(files.attributes.toBytes()))
        .build();
  }

  public static KeptFileGroup fromImage(ImageProto.UnpackedKeptFiles message) {
    return fromMessage(
        message.getAttempt(), message.getGroup(), PackedColumns.paged(message.getAttributes()));
  }

  /** All but the attributes, which never change. */
  ImageProto.KeptFileGroup toMessage() {
    var message = ImageProto.KeptFileGroup.newBuilder().setSize(files.size());
    files.edges.map(LayoutMessageCodec::encode).ifPresent(message::setEdges);
    files.subpartitions.forEach(value -> message.addSubpartitions(ValueMessageCodec.encode(value)));
    references.forEach(digit -> message.addReferences(ByteString.copyFrom(digit.toByteArray())));
    Map<WorkerId, Integer> workers = new LinkedHashMap<>();
    union(references).stream()
        .mapToObj(files::holders)
        .forEach(
            holders -> {
              message.addHolderCounts(holders.size());
              holders.forEach(
                  holder ->
                      message.addHolders(workers.computeIfAbsent(holder, _ -> workers.size())));
            });
    workers.keySet().forEach(worker -> message.addWorkers(worker.name()));
    dataFiles.forEach(
        (position, file) ->
            message.addVectors(position).addDataFiles(TableMessageCodec.encode(file)));
    return message.build();
  }

  static KeptFileGroup fromMessage(
      long attempt, ImageProto.KeptFileGroup message, PackedColumns attributes) {
    List<BitSet> references =
        message.getReferencesList().stream()
            .map(bits -> BitSet.valueOf(bits.toByteArray()))
            .toList();
    List<WorkerId> workers = message.getWorkersList().stream().map(WorkerId::new).toList();
    Iterator<Integer> counts = message.getHolderCountsList().iterator();
    Iterator<WorkerId> replicas =
        Iterators.transform(message.getHoldersList().iterator(), workers::get);
    List<List<WorkerId>> holders =
        new ArrayList<>(Collections.nCopies(message.getSize(), List.of()));
    union(references).stream()
        .forEach(
            i -> holders.set(i, ImmutableList.copyOf(Iterators.limit(replicas, counts.next()))));
    SortedMap<Integer, FileId> dataFiles = new TreeMap<>();
    for (int i = 0; i < message.getVectorsCount(); i++) {
      dataFiles.put(message.getVectors(i), TableMessageCodec.decode(message.getDataFiles(i)));
    }
    return new KeptFileGroup(
        new AttemptFileGroup(
            attempt,
            message.hasEdges()
                ? Optional.of(
                    MetadataInterner.scheme(LayoutMessageCodec.decode(message.getEdges())))
                : Optional.empty(),
            attributes,
            message.getSubpartitionsList().stream().map(ValueMessageCodec::decode).toList(),
            FileHolderLists.of(holders)),
        references,
        dataFiles);
  }
}
