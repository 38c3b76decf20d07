package io.stowage.catalog.table;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.paging.PackedColumns;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The files that have left their tables, but belong to versions that are still kept. They are
 * stored by attempt, and each counts the versions that hold it. An attempt's files arrive
 * {@linkplain UnpackedKeptFiles unpacked}, and later steps compress them and move them out of the
 * heap, as far as that is worth it.
 *
 * <p>The {@link LiveFileIndex} treats this store as one more table that has files.
 */
final class KeptFileStore {
  private static final PageKey GROUPS = PageKey.section('f');
  private static final PageKey ATTRIBUTES = PageKey.section('a');

  /** For each attempt, two bytes of the hash of each holder's name, or nothing if they are many. */
  private static final PageKey HOLDERS = PageKey.section('w');

  /** An attempt that wrote data files, and one that wrote kept deletion vectors for them. */
  private static final PageKey VECTOR_ATTEMPTS = PageKey.section('v');

  /** The attempts that have a file with too few holders. Earlier releases noted none. */
  private static final PageKey LACKING_COPIES = PageKey.section('l');

  private static final int MOST_INDEXED_HOLDERS = 256;
  private static final int MOST_DECODED_FILES = 200_000;
  private static final int FILES_PER_OBJECT = MetadataSize.OBJECT / MetadataSize.FILE;
  private static final int MOST_UNSURVEYED = 20_000;

  private static final int FILES_PACKED_PER_STEP = 4096;

  /** Packing an attempt takes at least as long as packing so many files. */
  private static final int FILES_PER_ATTEMPT = 64;

  /** So few are unpacked at once, and would take far more of the heap than their records. */
  private static final int FEW_FILES = 4;

  private final PagedSortedMap pages;
  private final UnpackedKeptFiles unpacked = new UnpackedKeptFiles();

  /** What is read of {@link #unpacked}. No attempt is both here and in the pages. */
  private final NavigableMap<Long, KeptFileGroup> inHeap;

  private final Cache<Long, KeptFileGroup> decoded =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_DECODED_FILES)
          // A heavier entry would be evicted at once, and decoded again for each of its files.
          .<Long, KeptFileGroup>weigher(
              (_, kept) -> Math.min(MOST_DECODED_FILES, FILES_PER_OBJECT + kept.files().size()))
          .build();

  /** The attempts that repair should look at again. It is no part of the replicated state. */
  private Optional<Set<Long>> unsurveyed = Optional.empty();

  KeptFileStore(PagedSortedMap pages, List<KeptFileGroup> notPacked) {
    this.pages = pages;
    notPacked.forEach(unpacked::put);
    inHeap = unpacked.groups();
  }

  private KeptFileStore(KeptFileStore original) {
    pages = original.pages.copy();
    inHeap = original.unpacked.snapshot();
  }

  /** The store as it is now, for reading without the catalog's lock. */
  KeptFileStore snapshot() {
    return new KeptFileStore(this);
  }

  /** What a snapshot of the catalog needs beside the pages. */
  List<KeptFileGroup> notPacked() {
    return List.copyOf(inHeap.values());
  }

  boolean has(long attempt) {
    return inHeap.containsKey(attempt) || pages.get(HOLDERS.and(attempt)).isPresent();
  }

  Optional<KeptFileGroup> get(long attempt) {
    return Optional.ofNullable(inHeap.get(attempt))
        .or(() -> Optional.ofNullable(decoded.getIfPresent(attempt)))
        .or(() -> has(attempt) ? Optional.of(decode(attempt)) : Optional.empty());
  }

  /** The attempts from one to another, in order. */
  Stream<Long> attempts(long first, long last) {
    return withUnpacked(index(first, last), first, last, _ -> true);
  }

  /** The attempts from this one on that are known to have a file with too few holders, in order. */
  Stream<Long> attemptsLackingCopies(long first) {
    return withUnpacked(
        pages.between(LACKING_COPIES.and(first), LACKING_COPIES.end()),
        first,
        Long.MAX_VALUE,
        holders -> holders.fewestHolders() < Copyset.COPIES);
  }

  /** The attempts from one to another in which one of these workers may hold a file. */
  Stream<Long> attemptsOf(Collection<WorkerId> workers, long first, long last) {
    BitSet wanted = new BitSet();
    workers.forEach(worker -> wanted.set(hashOf(worker)));
    BitSet numbers = WorkerNumbers.of(workers);
    return withUnpacked(
        index(first, last)
            .filter(
                entry ->
                    entry.value().isEmpty()
                        || entry
                            .value()
                            .asReadOnlyByteBuffer()
                            .asCharBuffer()
                            .chars()
                            .anyMatch(wanted::get)),
        first,
        last,
        holders -> holders.hasAnyOf(numbers));
  }

  private Stream<Long> withUnpacked(
      Stream<PagedSortedMap.Entry> packed, long first, long last, Predicate<FileHolderLists> test) {
    Stream<Long> others =
        inHeap.subMap(first, true, last, true).values().stream()
            .filter(kept -> test.test(kept.files().holderLists()))
            .map(kept -> kept.files().attempt);
    return Streams.stream(
        Iterators.mergeSorted(
            List.of(packed.map(entry -> entry.key().lastNumber()).iterator(), others.iterator()),
            Comparator.naturalOrder()));
  }

  /**
   * Packs a few attempts, the smallest first: those that are small, and others while the unpacked
   * ones take more than so much of the heap.
   */
  void packSome(long mostHeapBytes) {
    for (int room = FILES_PACKED_PER_STEP; room > 0; ) {
      Optional<KeptFileGroup> next =
          unpacked
              .smallest()
              .filter(
                  kept -> kept.files().size() <= FEW_FILES || unpacked.heapBytes() > mostHeapBytes);
      if (next.isEmpty()) {
        return;
      }
      AttemptFileGroup files = next.get().files();
      unpacked.remove(files.attempt);
      pages.put(ATTRIBUTES.and(files.attempt), files.attributes.toBytes());
      pack(next.get());
      room -= Math.max(FILES_PER_ATTEMPT, files.size());
    }
  }

  /** The attempts that wrote kept deletion vectors for this one's files. */
  Stream<Long> vectorAttemptsOf(long attempt) {
    return pages.under(VECTOR_ATTEMPTS.and(attempt)).map(entry -> entry.key().lastNumber());
  }

  /** See {@link KeptFileGroup#holding}. */
  void hold(AttemptFileGroup live, BitSet positions, Map<FileId, FileId> dataFileOf) {
    if (positions.isEmpty()) {
      return;
    }
    KeptFileGroup old = get(live.attempt).orElseGet(() -> KeptFileGroup.noneOf(live));
    replace(old, old.holding(positions, live, dataFileOf));
  }

  void release(long attempt, BitSet positions) {
    KeptFileGroup old = get(attempt).orElseThrow();
    replace(old, old.releasing(positions));
  }

  /** Gives new holders to those of an attempt's files that are kept. */
  void changeHolders(long attempt, Map<Integer, List<WorkerId>> changes) {
    get(attempt)
        .ifPresent(
            old -> {
              var own = Maps.filterKeys(changes, old::keeps);
              if (!own.isEmpty()) {
                store(
                    new KeptFileGroup(
                        old.files().withHolders(own), old.references(), old.dataFiles()));
              }
            });
    noteChanged(attempt);
  }

  /** Notes that an attempt's files have other holders, or belong to other tables. */
  void noteChanged(long attempt) {
    unsurveyed.ifPresent(attempts -> attempts.add(attempt));
    unsurveyed = unsurveyed.filter(attempts -> attempts.size() <= MOST_UNSURVEYED);
  }

  /** The attempts that have changed since the last call. Empty if any may have. */
  Optional<Set<Long>> takeChanged() {
    Optional<Set<Long>> taken = unsurveyed;
    unsurveyed = Optional.of(new TreeSet<>());
    return taken;
  }

  private void replace(KeptFileGroup old, KeptFileGroup next) {
    long attempt = next.files().attempt;
    old.dataAttempts().forEach(data -> pages.remove(VECTOR_ATTEMPTS.and(data).and(attempt)));
    next.dataAttempts().forEach(data -> pages.add(VECTOR_ATTEMPTS.and(data).and(attempt)));
    if (old.references().isEmpty()) {
      unpacked.put(next);
    } else if (next.references().isEmpty() && inHeap.containsKey(attempt)) {
      unpacked.remove(attempt);
    } else if (next.references().isEmpty()) {
      pages.remove(GROUPS.and(attempt));
      pages.remove(ATTRIBUTES.and(attempt));
      pages.remove(HOLDERS.and(attempt));
      pages.remove(LACKING_COPIES.and(attempt));
      decoded.invalidate(attempt);
    } else {
      store(next);
    }
    noteChanged(attempt);
  }

  private void store(KeptFileGroup kept) {
    if (inHeap.containsKey(kept.files().attempt)) {
      unpacked.put(kept);
    } else {
      pack(kept);
    }
  }

  private void pack(KeptFileGroup kept) {
    long attempt = kept.files().attempt;
    ImageProto.KeptFileGroup message = kept.toMessage();
    List<String> indexed =
        message.getWorkersCount() > MOST_INDEXED_HOLDERS ? List.of() : message.getWorkersList();
    byte[] hashes = new byte[Character.BYTES * indexed.size()];
    ByteBuffer out = ByteBuffer.wrap(hashes);
    indexed.forEach(name -> out.putChar((char) hashOf(new WorkerId(name))));
    pages.put(GROUPS.and(attempt), CompressedMessages.pack(message));
    pages.put(HOLDERS.and(attempt), hashes);
    if (message.getHolderCountsList().stream()
        .anyMatch(count -> count > 0 && count < Copyset.COPIES)) {
      pages.add(LACKING_COPIES.and(attempt));
    } else {
      pages.remove(LACKING_COPIES.and(attempt));
    }
    decoded.put(attempt, kept);
  }

  private KeptFileGroup decode(long attempt) {
    var kept =
        KeptFileGroup.fromMessage(
            attempt,
            CompressedMessages.unpack(
                pages.get(GROUPS.and(attempt)).orElseThrow(),
                ImageProto.KeptFileGroup.getDefaultInstance()),
            PackedColumns.fromBytes(pages.get(ATTRIBUTES.and(attempt)).orElseThrow()));
    decoded.put(attempt, kept);
    return kept;
  }

  private static int hashOf(WorkerId worker) {
    return (char) worker.name().hashCode();
  }

  private Stream<PagedSortedMap.Entry> index(long first, long last) {
    return pages.between(HOLDERS.and(Math.max(0, first)), HOLDERS.and(Math.max(0, last)).end());
  }
}
