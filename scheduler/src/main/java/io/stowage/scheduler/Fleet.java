package io.stowage.scheduler;

import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The agendas of the workers that an attempt has considered, and which of them need attention. */
final class Fleet<T> {
  private static final long CONDITION_LIFE = Duration.ofMillis(250).toNanos();

  private record Review<T>(long at, long number, WorkerAgenda<T> agenda) {}

  /** Those that may have room for a message. */
  final SequencedSet<WorkerAgenda<T>> toFill = new LinkedHashSet<>();

  private final Facts<T> facts;
  private final Map<WorkerId, WorkerAgenda<T>> agendas = new HashMap<>();
  private final PriorityQueue<Review<T>> reviews =
      new PriorityQueue<>(
          Comparator.<Review<T>>comparingLong(Review::at).thenComparingLong(Review::number));
  private final Paces paces = new Paces();
  private long reviewCount;
  private long version;

  Fleet(Facts<T> facts) {
    this.facts = facts;
  }

  WorkerAgenda<T> agendaOf(WorkerId worker, long now) {
    WorkerAgenda<T> agenda = agendas.get(worker);
    if (agenda == null) {
      agenda = new WorkerAgenda<>(worker, facts.conditionOf(worker), paces, now);
      agendas.put(worker, agenda);
    } else if (now - agenda.conditionAt >= CONDITION_LIFE) {
      agenda.update(facts.conditionOf(worker), now);
    }
    return agenda;
  }

  /** The workers that could take a task over, or run it a second time. */
  List<WorkerAgenda<T>> helpersFor(TaskNode<T> task, @Nullable WorkerAgenda<T> owner, long now) {
    if (task.candidatesVersion != version) {
      task.candidates = facts.candidatesOf(task.subject);
      task.candidatesVersion = version;
    }
    List<WorkerAgenda<T>> helpers = new ArrayList<>(task.candidates.size());
    for (WorkerId worker : task.candidates) {
      WorkerAgenda<T> agenda = agendaOf(worker, now);
      if (agenda != owner && agenda.mayHelp()) {
        helpers.add(agenda);
      }
    }
    return helpers;
  }

  /** Candidates are asked for again, as each is next needed. */
  void forgetCandidates() {
    version++;
  }

  void plan(TaskNode<T> task, WorkerAgenda<T> agenda) {
    agenda.backlogOf(task).add(task);
    toFill.add(agenda);
  }

  void reviewBy(WorkerAgenda<T> agenda, long at) {
    if (!agenda.hasReview || at < agenda.reviewAt) {
      agenda.hasReview = true;
      agenda.reviewAt = at;
      reviews.add(new Review<>(at, reviewCount++, agenda));
    }
  }

  Optional<WorkerAgenda<T>> takeDue(long now) {
    if (nextReview().orElse(Long.MAX_VALUE) > now) {
      return Optional.empty();
    }
    WorkerAgenda<T> agenda = reviews.remove().agenda();
    agenda.hasReview = false;
    return Optional.of(agendaOf(agenda.worker, now));
  }

  OptionalLong nextReview() {
    while (!reviews.isEmpty()) {
      Review<T> next = reviews.element();
      if (next.agenda().hasReview && next.agenda().reviewAt == next.at()) {
        return OptionalLong.of(next.at());
      }
      reviews.remove();
    }
    return OptionalLong.empty();
  }
}
