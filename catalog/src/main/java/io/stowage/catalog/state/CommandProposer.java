package io.stowage.catalog.state;

import com.google.common.collect.Lists;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The leader's work around a client's command. It computes placements on the caller's thread, and
 * logs only their result. So no search holds up other commands, and a later release may search in
 * another way and still replay the log. It also cuts long inventories into pages, between which
 * other commands pass.
 *
 * <p>That a placement is due is part of the replicated state. If the leader dies before it has
 * stored one, the next leader does so after its first command.
 */
final class CommandProposer {
  /** Each try fails only because yet another node has joined or left, whose command tries again. */
  private static final int MOST_TRIES = 3;

  /** Each attempt may cost a read and a write of the disk, while no other command is applied. */
  private static final int ATTEMPTS_PER_INVENTORY_PAGE = 500;

  private final Object stateLock;
  private final TableMetadataStore tables;
  private final NodeRegistry nodes;
  private final Lock placing = new ReentrantLock();

  CommandProposer(Object stateLock, NodeRegistry nodes, TableMetadataStore tables) {
    this.tables = tables;
    this.stateLock = stateLock;
    this.nodes = nodes;
  }

  <R> Optional<R> propose(CatalogCommand<R> command, CommandLog log) {
    if (!nodes.hasPlacement() && beginsToWrite(command)) {
      placing.lock();
      placeAndUnlock(true, log);
    }
    Optional<R> reply = Optional.empty();
    for (CatalogCommand<R> part : partsOf(command)) {
      reply = log.commit(part);
      if (reply.isEmpty()) {
        break;
      }
    }
    if (reply.isPresent() && nodes.needsPlacement(false)) {
      if (command instanceof MembershipCatalogCommand) {
        placing.lock();
        placeAndUnlock(false, log);
      } else if (placing.tryLock()) {
        placeAndUnlock(false, log);
      }
    }
    return reply;
  }

  private static boolean beginsToWrite(CatalogCommand<?> command) {
    return switch (command) {
      case JobCatalogCommand.Submit submit ->
          submit.readWriteSet().flatMap(JobReadWriteSet::target).isPresent();
      case JobCatalogCommand.Begin begin -> begin.readWriteSet().target().isPresent();
      default -> false;
    };
  }

  private void placeAndUnlock(boolean forWriting, CommandLog log) {
    try {
      for (int tries = 0; tries < MOST_TRIES && nodes.needsPlacement(forWriting); tries++) {
        Supplier<Optional<MembershipCatalogCommand.StorePlacement>> search;
        synchronized (stateLock) {
          search = nodes.nextPlacement();
        }
        if (search.get().flatMap(log::commit).isEmpty()) {
          return;
        }
      }
    } finally {
      placing.unlock();
    }
  }

  @SuppressWarnings("unchecked") // The pages of an inventory are inventories.
  private <R> List<CatalogCommand<R>> partsOf(CatalogCommand<R> command) {
    return command instanceof MembershipCatalogCommand.ReportInventory inventory
        ? pagesOf(inventory).stream().map(page -> (CatalogCommand<R>) page).toList()
        : List.of(command);
  }

  private List<MembershipCatalogCommand.ReportInventory> pagesOf(
      MembershipCatalogCommand.ReportInventory whole) {
    var range = new FileIdRange(whole.from(), whole.before());
    List<Long> listed;
    synchronized (stateLock) {
      listed = tables.replicas().attemptsOf(whole.worker(), range);
    }
    NavigableMap<Long, List<FileId>> byAttempt =
        whole.files().stream()
            .collect(Collectors.groupingBy(FileId::attempt, TreeMap::new, Collectors.toList()));
    listed.forEach(attempt -> byAttempt.putIfAbsent(attempt, List.of()));
    List<List<Long>> attempts =
        Lists.partition(List.copyOf(byAttempt.keySet()), ATTEMPTS_PER_INVENTORY_PAGE);

    List<MembershipCatalogCommand.ReportInventory> pages = new ArrayList<>();
    for (int page = 0; page < attempts.size(); page++) {
      pages.add(
          new MembershipCatalogCommand.ReportInventory(
              whole.worker(),
              whole.incarnation(),
              attempts.get(page).stream().map(byAttempt::get).flatMap(List::stream).toList(),
              page == 0 ? whole.from() : pages.getLast().before(),
              page + 1 == attempts.size()
                  ? whole.before()
                  : Optional.of(
                      new FileId(attempts.get(page + 1).getFirst(), Integer.MIN_VALUE, 0))));
    }
    return pages.size() > 1 ? pages : List.of(whole);
  }
}
