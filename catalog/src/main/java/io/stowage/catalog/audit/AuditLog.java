package io.stowage.catalog.audit;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.stowage.catalog.auditrecord.AuditPage;
import io.stowage.catalog.auditrecord.AuditRecord;
import io.stowage.catalog.auditrecord.AuditStatus;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.catalog.time.Expiry;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The newest rows of {@code system.audit}. They are numbered from 1 without gaps, and each is in
 * exactly one place:
 *
 * <pre>
 * 1 .. archivedThrough      in the stored table, on the workers
 * .. sealed                 in compressed blocks, outside the heap
 * .. lastId                 in the open block
 * </pre>
 *
 * The command that publishes an append to the stored table also removes its blocks here. So the
 * catalog and its snapshots hold a few megabytes, however long the retention is.
 */
public final class AuditLog {
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(400);

  private static final long BLOCK_BYTES = 64 << 10;
  private static final long PAGE_BYTES = 1 << 20;
  private static final long DUE_BYTES = 4 << 20;
  private static final long MOST_BYTES_PER_APPEND = 8 << 20;
  private static final long MOST_BYTES = 1L << 30;
  private static final Duration LONGEST_OPEN = Duration.ofHours(1);

  /** A command of more accesses has several records, of which only the first has all the text. */
  private static final int ACCESSES_PER_RECORD = 50;

  private static final int REPEATED_TEXT_CHARS = 120;

  /**
   * By the id of its last row, a block's size as rows, a time of its last record, and its records.
   */
  private static final PageKey BLOCKS = PageKey.section('A');

  private static final int BLOCK_HEADER_BYTES = 2 * Long.BYTES;

  private static final ProtoCodec<Block, ImageProto.AuditBlock> BLOCK =
      new ProtoCodec<>(Block.class, ImageProto.AuditBlock.getDefaultInstance());

  private record Block(List<AuditRecord> records) {}

  /**
   * A day that is the date of some records which may be from a later one, because the clocks
   * disagreed. Their retention counts from when they were surely {@code written}.
   */
  public record DoubtfulDay(long day, Expiry written) {
    boolean hasExpired(long retentionMillis, long passedTime) {
      return written
          .plus(Duration.ofMillis(retentionMillis))
          .hasPassedAt(CatalogTime.exactly(passedTime));
    }
  }

  /**
   * All but the sealed blocks.
   *
   * @param latestTime a time that has surely passed
   */
  public record Head(
      long lastId,
      long archivedThrough,
      long bytes,
      long latestTime,
      OptionalLong retentionMillis,
      List<AuditRecord> open,
      List<DoubtfulDay> doubtfulDays) {
    public static final Head EMPTY =
        new Head(0, 0, 0, 0, OptionalLong.empty(), List.of(), List.of());
  }

  /** The log at one moment, which any thread may read. */
  public record Image(Head head, PagedSortedMap blocks) {
    public static final Image EMPTY = new Image(Head.EMPTY, new PagedSortedMap());

    /** A page of the records whose rows come before this one. */
    public AuditPage pageBefore(long id) {
      Iterator<List<AuditRecord>> newestFirst =
          Iterators.concat(
              Iterators.singletonIterator(head.open()),
              blocks
                  .descendingUnder(BLOCKS)
                  .filter(block -> block.key().lastNumber() < id)
                  .map(AuditLog::recordsOf)
                  .iterator());
      List<AuditRecord> page = new ArrayList<>();
      for (long bytes = 0; bytes < PAGE_BYTES && newestFirst.hasNext(); ) {
        for (AuditRecord record : newestFirst.next().reversed()) {
          if (record.firstId() < id) {
            page.add(record);
            bytes += record.bytes();
          }
        }
      }
      return new AuditPage(page, head.archivedThrough());
    }

    public AuditStatus status() {
      long retention = head.retentionMillis().orElse(DEFAULT_RETENTION.toMillis());
      long expiredBefore = head.latestTime() - retention;
      long due = head.archivedThrough();
      long dueBytes = 0;
      for (var oldest = blocks.under(BLOCKS).iterator();
          dueBytes < MOST_BYTES_PER_APPEND && oldest.hasNext(); ) {
        PagedSortedMap.Entry block = oldest.next();
        if (head.bytes() < DUE_BYTES && timeOf(block) >= expiredBefore) {
          break;
        }
        due = block.key().lastNumber();
        dueBytes += bytesOf(block);
      }
      return new AuditStatus(
          head.lastId(),
          head.archivedThrough(),
          due,
          retention,
          expiredBefore,
          head.bytes(),
          head.doubtfulDays().stream()
              .filter(it -> !it.hasExpired(retention, head.latestTime()))
              .map(DoubtfulDay::day)
              .toList());
    }
  }

  private PagedSortedMap blocks = new PagedSortedMap();
  private final List<AuditRecord> open = new ArrayList<>();
  private final SortedMap<Long, DoubtfulDay> doubtfulDays = new TreeMap<>();
  private long openBytes;
  private long lastId;
  private long archivedThrough;
  private long bytes;
  private long latestTime;
  private OptionalLong retentionMillis = OptionalLong.empty();

  public AuditLog(Image image) {
    load(image);
  }

  private void load(Image image) {
    Head head = image.head();
    blocks = image.blocks().copy();
    open.clear();
    open.addAll(head.open());
    openBytes = open.stream().mapToLong(AuditRecord::bytes).sum();
    lastId = head.lastId();
    archivedThrough = head.archivedThrough();
    bytes = head.bytes();
    latestTime = head.latestTime();
    retentionMillis = head.retentionMillis();
    head.doubtfulDays().forEach(this::noteDoubt);
  }

  public Image image() {
    return new Image(
        new Head(
            lastId,
            archivedThrough,
            bytes,
            latestTime,
            retentionMillis,
            List.copyOf(open),
            List.copyOf(doubtfulDays.values())),
        blocks.copy());
  }

  /** Takes the audit of a restored cluster, and numbers this one's few records after it. */
  public void adopt(Image restored) {
    List<AuditRecord> own =
        Stream.concat(
                blocks.under(BLOCKS).flatMap(block -> recordsOf(block).stream()), open.stream())
            .toList();
    load(restored);
    own.forEach(record -> add(record, Long.MAX_VALUE));
  }

  /** Without a time, the audit has the default retention again. */
  public void setRetention(OptionalLong millis) {
    retentionMillis = millis;
  }

  /** Why ordinary users must wait, if the records have long failed to move to the workers. */
  public Optional<JobFailure> refusal() {
    return bytes < MOST_BYTES
        ? Optional.empty()
        : Optional.of(
            new JobFailure(
                SqlState.INSUFFICIENT_RESOURCES,
                "the audit is full, since its records could not be stored on the workers; a superuser finds the reason among the jobs of \"system\" in system.jobs"));
  }

  /** The record's own time is a guess. It can neither end the record early nor hold up others. */
  void append(AuditRecord record, CatalogTime now) {
    latestTime = now.earliest();
    Expiry written = Expiry.after(now, Duration.ZERO);
    if (dayOf(record.at()) < dayOf(written.millis())) {
      long retention = retentionMillis.orElse(DEFAULT_RETENTION.toMillis());
      doubtfulDays.values().removeIf(day -> day.hasExpired(retention, latestTime));
      noteDoubt(new DoubtfulDay(dayOf(record.at()), written));
    }
    if (!open.isEmpty() && record.at() + LONGEST_OPEN.toMillis() < open.getFirst().at()) {
      seal(latestTime);
    }
    add(record, latestTime);
  }

  /** For old logs. */
  void appendByItsOwnTime(AuditRecord record, CatalogTime now) {
    latestTime = now.earliest();
    add(record, Long.MAX_VALUE);
  }

  private void noteDoubt(DoubtfulDay day) {
    doubtfulDays.merge(
        day.day(),
        day,
        BinaryOperator.maxBy(Comparator.comparingLong(it -> it.written().millis())));
  }

  private static long dayOf(long millis) {
    return Math.floorDiv(millis, Duration.ofDays(1).toMillis());
  }

  /** A block that this seals is dated no later than {@code passedTime}. */
  private void add(AuditRecord record, long passedTime) {
    String text = record.text();
    for (List<AuditRecord.Access> some : Lists.partition(record.accesses(), ACCESSES_PER_RECORD)) {
      if (openBytes >= BLOCK_BYTES
          || (!open.isEmpty() && open.getFirst().at() + LONGEST_OPEN.toMillis() < record.at())) {
        seal(passedTime);
      }
      AuditRecord numbered = record.with(lastId + 1, text, List.copyOf(some));
      open.add(numbered);
      lastId = numbered.lastId();
      openBytes += numbered.bytes();
      bytes += numbered.bytes();
      text = JobSubmission.prefix(text, REPEATED_TEXT_CHARS);
    }
  }

  private void seal(long passedTime) {
    blocks.put(
        BLOCKS.and(lastId),
        Bytes.concat(
            Longs.toByteArray(openBytes),
            Longs.toByteArray(Math.min(open.getLast().at(), passedTime)),
            Zstd.compress(BLOCK.encode(new Block(open)), 1)));
    open.clear();
    openBytes = 0;
  }

  /**
   * Throws unless an append to the stored table has just the rows of the oldest blocks.
   *
   * @return what removes those, once the append is published
   */
  Runnable prepareToArchive(TableChange.Append append) {
    long through = archivedThrough + append.files().stream().mapToLong(DataFile::rows).sum();
    FieldStatistics ids = append.statistics().getFirst();
    if (!ids.min().equals(new Value.Whole(archivedThrough + 1))
        || !ids.max().equals(new Value.Whole(through))
        || blocks.get(BLOCKS.and(through)).isEmpty()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "these rows of the audit are not the next to be archived");
    }
    return () -> {
      for (PagedSortedMap.Entry block : blocks.between(BLOCKS, BLOCKS.and(through + 1)).toList()) {
        bytes -= bytesOf(block);
        blocks.remove(block.key());
      }
      archivedThrough = through;
    };
  }

  private static long bytesOf(PagedSortedMap.Entry block) {
    return block.value().asReadOnlyByteBuffer().slice().getLong(0);
  }

  private static long timeOf(PagedSortedMap.Entry block) {
    return block.value().asReadOnlyByteBuffer().slice().getLong(Long.BYTES);
  }

  private static List<AuditRecord> recordsOf(PagedSortedMap.Entry block) {
    return BLOCK
        .decode(Zstd.decompress(block.value().substring(BLOCK_HEADER_BYTES).toByteArray()))
        .records();
  }
}
