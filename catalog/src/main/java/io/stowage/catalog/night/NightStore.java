package io.stowage.catalog.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.stowage.catalog.codec.NightsProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.schema.ObjectAttribute;
import io.stowage.catalog.time.Expiry;
import io.stowage.model.access.UserIdentity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Stores nights, their steps and the timelines of names, all outside the heap. */
public final class NightStore {
  /** The result that a step will have once its transaction commits. */
  record DraftResult(StepId step, NightStep.StepResult result) {}

  private static final ProtoCodec<Night, NightsProto.Night> NIGHT =
      new ProtoCodec<>(Night.class, NightsProto.Night.getDefaultInstance());
  private static final ProtoCodec<NightStep, NightsProto.NightStep> STEP =
      new ProtoCodec<>(NightStep.class, NightsProto.NightStep.getDefaultInstance());
  private static final ProtoCodec<NameWrite, NightsProto.NameWrite> WRITE =
      new ProtoCodec<>(NameWrite.class, NightsProto.NameWrite.getDefaultInstance());
  private static final ProtoCodec<NameDraft, NightsProto.NameDraft> DRAFT =
      new ProtoCodec<>(NameDraft.class, NightsProto.NameDraft.getDefaultInstance());
  private static final ProtoCodec<DraftResult, NightsProto.DraftResult> RESULT =
      new ProtoCodec<>(DraftResult.class, NightsProto.DraftResult.getDefaultInstance());

  private static final ProtoCodec<AttributeRecord, NightsProto.AttributeRecord> ATTRIBUTE =
      new ProtoCodec<>(AttributeRecord.class, NightsProto.AttributeRecord.getDefaultInstance());
  private static final ProtoCodec<Redesign, NightsProto.Redesign> REDESIGN =
      new ProtoCodec<>(Redesign.class, NightsProto.Redesign.getDefaultInstance());

  private static final PageKey NIGHTS = PageKey.section('N');
  private static final PageKey BY_NAME = PageKey.section('U');
  private static final PageKey LIVE_BY_AGE = PageKey.section('A');
  private static final PageKey EXPIRED_BY_AGE = PageKey.section('E');
  private static final PageKey STEPS = PageKey.section('S');
  private static final PageKey SCRIPTS = PageKey.section('X');
  private static final PageKey WRITTEN_NAMES = PageKey.section('I');
  private static final PageKey WRITES = PageKey.section('W');
  private static final PageKey DRAFTS = PageKey.section('D');
  private static final PageKey BYTES = PageKey.section('B');
  private static final PageKey HALF_REMOVED = PageKey.section('H');
  private static final PageKey ATTRIBUTES = PageKey.section('G');
  private static final PageKey REDESIGNS = PageKey.section('L');
  private static final PageKey COPIED_THROUGH = PageKey.section('C');
  private static final int PAGE_BYTES = 2 << 20;

  private PagedSortedMap pages;

  public NightStore(PagedSortedMap image) {
    pages = image.copy();
  }

  public PagedSortedMap image() {
    return pages.copy();
  }

  /** Takes the nights of a backup in place of its own, without those of open transactions. */
  public void adopt(PagedSortedMap backup) {
    pages = backup.copy();
    clear(DRAFTS, Long.MAX_VALUE);
  }

  Optional<Night> night(long id) {
    return get(NIGHTS.and(id), NIGHT);
  }

  Optional<Night> night(UserIdentity user, String name) {
    return pages.get(keyOf(user).and(name)).flatMap(id -> night(numberIn(id)));
  }

  boolean isNightOf(UserIdentity user, long id) {
    return night(id).filter(night -> night.user().equals(user.login())).isPresent();
  }

  Stream<Night> nightsAfter(long id) {
    return decode(pages.between(NIGHTS.and(id + 1), NIGHTS.end()), NIGHT);
  }

  Stream<Night> nightsOf(UserIdentity user) {
    return pages.under(keyOf(user)).flatMap(entry -> night(numberIn(entry.value())).stream());
  }

  /** Those that have not expired, or else those that have, in the order in which they expire. */
  Stream<Night> oldestFirst(boolean expired) {
    return pages
        .under(expired ? EXPIRED_BY_AGE : LIVE_BY_AGE)
        .flatMap(entry -> night(entry.key().lastNumber()).stream());
  }

  void put(Night night) {
    night(night.id()).ifPresent(old -> pages.remove(ageOf(old)));
    pages.put(NIGHTS.and(night.id()), NIGHT.encode(night));
    pages.put(keyOf(night.user()).and(night.name()), Longs.toByteArray(night.id()));
    pages.add(ageOf(night));
  }

  void remove(Night night) {
    Stream.of(NIGHTS.and(night.id()), keyOf(night.user()).and(night.name()), ageOf(night))
        .forEach(pages::remove);
  }

  Optional<NightStep> step(StepId id) {
    return get(STEPS.and(id.night()).and(id.step()), STEP);
  }

  /** Whether the night's files no longer have the step. */
  boolean isWithdrawn(StepId id) {
    return step(id).filter(it -> it.progress().state().equals(NightStep.WITHDRAWN)).isPresent();
  }

  List<NightStep> steps(long night, long first, int limit) {
    List<NightStep> page = new ArrayList<>();
    var entries = pages.between(STEPS.and(night).and(first), STEPS.and(night).end()).iterator();
    for (long bytes = 0; entries.hasNext() && bytes < PAGE_BYTES && page.size() < limit; ) {
      ByteString step = entries.next().value();
      bytes += step.size();
      page.add(STEP.decode(step.toByteArray()));
    }
    return page;
  }

  void put(long night, NightStep step) {
    pages.put(STEPS.and(night).and(step.id()), STEP.encode(step));
  }

  Optional<String> script(StepId id) {
    return pages.get(SCRIPTS.and(id.night()).and(id.step())).map(ByteString::toStringUtf8);
  }

  void putScript(StepId id, String text) {
    pages.put(SCRIPTS.and(id.night()).and(id.step()), text.getBytes(UTF_8));
  }

  /** Runs a change, and counts what it adds to the store as the night's and its user's. */
  void charging(Night night, Runnable change) {
    long before = pages.bytes();
    change.run();
    charge(night, pages.bytes() - before);
  }

  void charge(Night night, long more) {
    for (PageKey key : List.of(BYTES.and(night.id()), bytesKeyOf(night.user()))) {
      long sum = pages.get(key).map(NightStore::numberIn).orElse(0L) + more;
      if (sum == 0) {
        pages.remove(key);
      } else {
        pages.put(key, Longs.toByteArray(sum));
      }
    }
  }

  long bytesOf(Night night) {
    return pages.get(BYTES.and(night.id())).map(NightStore::numberIn).orElse(0L);
  }

  long bytesOf(UserIdentity user) {
    return pages.get(bytesKeyOf(user)).map(NightStore::numberIn).orElse(0L);
  }

  /** Removes up to so many of a night's steps, scripts and attributes, and returns their number. */
  long removeSteps(long night, long most) {
    long removed = clear(STEPS.and(night), most);
    removed += clear(SCRIPTS.and(night), most - removed);
    return removed + clear(ATTRIBUTES.and(night), most - removed);
  }

  /** An expired night of which more than the name is left. */
  Optional<Long> halfRemoved() {
    return pages.under(HALF_REMOVED).findFirst().map(entry -> entry.key().lastNumber());
  }

  void setHalfRemoved(long night, boolean isSo) {
    if (isSo) {
      pages.add(HALF_REMOVED.and(night));
    } else {
      pages.remove(HALF_REMOVED.and(night));
    }
  }

  Stream<String> namesWrittenBy(long night, boolean outside) {
    return pages
        .under(WRITTEN_NAMES.and(night).and(outside ? 1 : 0))
        .map(entry -> entry.value().toStringUtf8());
  }

  void forgetWriter(long night, String name) {
    pages.remove(writerKeyOf(night, name));
  }

  Stream<NameWrite> writes(String name, long from) {
    return decode(pages.between(WRITES.and(name).and(from), WRITES.and(name).end()), WRITE);
  }

  Optional<NameWrite> lastWrite(String name) {
    return decode(pages.descendingUnder(WRITES.and(name)), WRITE).findFirst();
  }

  /** Whether the name has a timeline, or gets one when the transaction commits. */
  boolean isWatchedBy(long transaction, String name) {
    return lastWrite(name).isPresent()
        || draft(transaction, name).stream()
            .flatMap(draft -> draft.writes().stream())
            .anyMatch(write -> !write.step().equals(StepId.NOBODY));
  }

  Optional<NameWrite> writeBefore(String name, long position) {
    return decode(pages.descendingUnder(WRITES.and(name)), WRITE)
        .filter(write -> write.at() < position)
        .findFirst();
  }

  long copiedThrough(String name) {
    return pages.get(COPIED_THROUGH.and(name)).map(NightStore::numberIn).orElse(0L);
  }

  void putCopiedThrough(String name, long position) {
    pages.put(COPIED_THROUGH.and(name), Longs.toByteArray(position));
  }

  /** Removes what is stored beside a timeline, if that is empty. */
  void forgetIfUnwritten(String name) {
    if (lastWrite(name).isEmpty()) {
      pages.remove(COPIED_THROUGH.and(name));
      clear(REDESIGNS.and(name), Long.MAX_VALUE);
    }
  }

  void put(String name, NameWrite write) {
    pages.put(WRITES.and(name).and(write.at()), WRITE.encode(write));
    if (!write.step().equals(StepId.NOBODY)
        && night(write.step().night()).filter(night -> !night.isExpired()).isPresent()) {
      pages.put(writerKeyOf(write.step().night(), name), name.getBytes(UTF_8));
    }
  }

  void remove(String name, NameWrite write) {
    pages.remove(WRITES.and(name).and(write.at()));
  }

  Optional<NameDraft> draft(long transaction, String name) {
    return get(DRAFTS.and(transaction).and(0).and(name), DRAFT);
  }

  List<NameDraft> drafts(long transaction) {
    return decode(pages.under(DRAFTS.and(transaction).and(0)), DRAFT).toList();
  }

  void put(long transaction, NameDraft draft) {
    pages.put(DRAFTS.and(transaction).and(0).and(draft.name()), DRAFT.encode(draft));
  }

  Optional<DraftResult> result(long transaction, StepId step) {
    return get(resultKeyOf(transaction, step), RESULT);
  }

  /** In the order in which their steps ran. */
  List<DraftResult> results(long transaction) {
    return decode(pages.under(DRAFTS.and(transaction).and(1)), RESULT)
        .map(it -> Map.entry(step(it.step()).map(step -> step.progress().job()).orElse(0L), it))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  void put(long transaction, DraftResult result) {
    pages.put(resultKeyOf(transaction, result.step()), RESULT.encode(result));
  }

  /** As a transaction sees it. Here and below, the number 0 stands for what is published. */
  Optional<AttributeRecord> attribute(
      long transaction, long night, long object, ObjectAttribute attribute) {
    return get(keyOf(transaction, night, object, attribute), ATTRIBUTE)
        .or(() -> get(keyOf(0, night, object, attribute), ATTRIBUTE));
  }

  List<AttributeRecord> attributes(long transaction, long night, long object) {
    Map<ObjectAttribute, AttributeRecord> latest = new LinkedHashMap<>();
    Stream.of(0L, transaction)
        .distinct()
        .flatMap(each -> decode(pages.under(attributesOf(each).and(night).and(object)), ATTRIBUTE))
        .forEach(record -> latest.put(record.attribute(), record));
    return List.copyOf(latest.values());
  }

  void put(long transaction, AttributeRecord record) {
    pages.put(
        keyOf(transaction, record.night(), record.object(), record.attribute()),
        ATTRIBUTE.encode(record));
  }

  List<Redesign> redesigns(long transaction, String table) {
    return decode(pages.under(redesignsOf(transaction).and(table)), REDESIGN).toList();
  }

  void put(long transaction, Redesign redesign) {
    pages.put(keyOf(transaction, redesign), REDESIGN.encode(redesign));
  }

  void forgetDraftOf(long transaction, Redesign redesign) {
    pages.remove(keyOf(transaction, redesign));
  }

  /** Publishes the attributes and redesigns of a transaction that has just committed. */
  void noteCommitted(long transaction, LongSupplier sequence) {
    decode(pages.under(attributesOf(transaction)), ATTRIBUTE).toList().forEach(it -> put(0, it));
    decode(pages.under(redesignsOf(transaction)), REDESIGN).toList().stream()
        .filter(it -> isWatchedBy(transaction, it.table()))
        .forEach(it -> put(0, it.placedAt(sequence.getAsLong())));
  }

  /** Forgets what a transaction has not published. */
  public void noteClosed(long transaction) {
    clear(DRAFTS.and(transaction), Long.MAX_VALUE);
  }

  @CanIgnoreReturnValue
  private long clear(PageKey prefix, long most) {
    List<PageKey> keys = pages.under(prefix).limit(most).map(PagedSortedMap.Entry::key).toList();
    keys.forEach(pages::remove);
    return keys.size();
  }

  private <T> Optional<T> get(PageKey key, ProtoCodec<T, ?> codec) {
    return pages.get(key).map(bytes -> codec.decode(bytes.toByteArray()));
  }

  private static <T> Stream<T> decode(
      Stream<PagedSortedMap.Entry> entries, ProtoCodec<T, ?> codec) {
    return entries.map(entry -> codec.decode(entry.value().toByteArray()));
  }

  private static long numberIn(ByteString bytes) {
    return Longs.fromByteArray(bytes.toByteArray());
  }

  private static PageKey keyOf(UserIdentity user) {
    return BY_NAME.and(user.name()).and(user.since());
  }

  private static PageKey keyOf(
      long transaction, long night, long object, ObjectAttribute attribute) {
    return attributesOf(transaction)
        .and(night)
        .and(object)
        .and(attribute.kind().name())
        .and(attribute.subject())
        .and(attribute.since())
        .and(attribute.privilege());
  }

  private static PageKey keyOf(long transaction, Redesign redesign) {
    return redesignsOf(transaction)
        .and(redesign.table())
        .and(redesign.part().kind().name())
        .and(redesign.part().name());
  }

  private static PageKey attributesOf(long transaction) {
    return transaction == 0 ? ATTRIBUTES : DRAFTS.and(transaction).and(2);
  }

  private static PageKey redesignsOf(long transaction) {
    return transaction == 0 ? REDESIGNS : DRAFTS.and(transaction).and(3);
  }

  private static PageKey bytesKeyOf(UserIdentity user) {
    return BYTES.and(0).and(user.name()).and(user.since());
  }

  private static PageKey ageOf(Night night) {
    return (night.isExpired() ? EXPIRED_BY_AGE : LIVE_BY_AGE)
        .and(night.lease().map(Expiry::millis).orElse(night.startedAt()))
        .and(night.id());
  }

  private static PageKey writerKeyOf(long night, String name) {
    return WRITTEN_NAMES.and(night).and(NameWrite.isOutside(name) ? 1 : 0).and(name);
  }

  private static PageKey resultKeyOf(long transaction, StepId step) {
    return DRAFTS.and(transaction).and(1).and(step.night()).and(step.step());
  }
}
