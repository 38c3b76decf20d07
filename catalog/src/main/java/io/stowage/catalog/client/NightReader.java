package io.stowage.catalog.client;

import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.UserIdentity;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Reads the record of nights page by page, as one user. */
public record NightReader(Function<NightCall, NightReply> calls) {
  private static final int STEPS_PER_PAGE = 5000;

  public NightReader(Catalog catalog, UserIdentity user) {
    this(call -> catalog.call(new CatalogQuery.ReadNights(user, call)));
  }

  /** All that the user may see, in the order of their ids. */
  public Stream<Night> nightsAfter(long id) {
    return paged(
        id,
        after -> ((NightReply.Nights) calls.apply(new NightCall.ListNights(after, true))).nights(),
        Night::id);
  }

  public Stream<NightStep> stepsOf(long night) {
    return paged(0, after -> steps(night, after + 1, STEPS_PER_PAGE), NightStep::id);
  }

  public Optional<NightStep> step(StepId id) {
    return steps(id.night(), id.step(), 1).stream()
        .filter(step -> step.id() == id.step())
        .findAny();
  }

  private List<NightStep> steps(long night, long first, int limit) {
    return ((NightReply.Steps) calls.apply(new NightCall.ReadSteps(night, first, limit))).steps();
  }

  private static <T> Stream<T> paged(
      long start, LongFunction<List<T>> pageAfter, ToLongFunction<T> idOf) {
    return Stream.iterate(
            pageAfter.apply(start),
            page -> !page.isEmpty(),
            page -> pageAfter.apply(idOf.applyAsLong(page.getLast())))
        .flatMap(List::stream);
  }
}
