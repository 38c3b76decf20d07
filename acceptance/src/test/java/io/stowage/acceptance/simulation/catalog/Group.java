package io.stowage.acceptance.simulation.catalog;

import io.stowage.acceptance.simulation.machine.Network;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.catalog.codec.RequestCodec;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.request.Command;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The catalog's members. They must all commit the same log, so they share one state machine. It is
 * reloaded from a snapshot after every election, which tests the snapshot format.
 */
public final class Group {
  /** Is called with each command as it is applied, and with its reply. */
  public interface Observer {
    void applied(Command<?> command, Object reply);
  }

  private final World world;
  private final Network network;
  private final int size;
  private final Map<Integer, Member> members = new TreeMap<>();
  private final Map<Integer, List<Folder>> backups = new HashMap<>();
  private final Set<Integer> emptied = new HashSet<>();
  private final Set<Integer> rolledBack = new HashSet<>();
  private final Ambush ambush;
  private Observer observer = (_, _) -> {};
  private CatalogState state = new CatalogState();
  private Entry committed = Entry.NONE;

  public Group(World world, Network network, int size) {
    this.world = world;
    this.network = network;
    this.size = size;
    ambush = new Ambush(world);
    for (int number = 0; number < size; number++) {
      backups.put(number, new ArrayList<>(List.of(Folder.FOUNDED)));
      start(number, Folder.FOUNDED);
    }
  }

  public int size() {
    return size;
  }

  public List<Node> nodes() {
    return members.values().stream().map(Member::node).toList();
  }

  public boolean isWhole() {
    return members.values().stream()
        .allMatch(member -> member.node().isAlive() && member.standing().votes());
  }

  public Ambush ambush() {
    return ambush;
  }

  public void observe(Observer next) {
    observer = next;
  }

  /** Reads the committed state directly, without sending a message or advancing simulated time. */
  public <R> R peek(Query<R> query) {
    return state.read(query);
  }

  /**
   * Crashes a member and restarts it later. It may return with an old disk if all other members are
   * intact, or with an empty one as long as only a minority are empty.
   */
  public void crash(int number, Duration downtime) {
    Member member = member(number);
    if (!member.node().isAlive()) {
      return;
    }
    member.node().crash();
    List<Folder> past = Objects.requireNonNull(backups.get(number));
    Folder folder = member.raft().folder;
    if (rolledBack.isEmpty() && emptied.size() < size / 2 && world.chance(0.3)) {
      world.count("catalog member on an empty disk");
      emptied.add(number);
      folder = Folder.EMPTY;
    } else if (rolledBack.isEmpty() && emptied.isEmpty() && world.chance(0.6)) {
      world.count("catalog member on an old disk");
      rolledBack.add(number);
      folder = world.anyOf(past);
    }
    past.add(member.raft().folder);
    Folder found = folder;
    world.after(downtime, () -> start(number, found));
  }

  Member member(int number) {
    return Objects.requireNonNull(members.get(number));
  }

  void caughtUp(int number) {
    emptied.remove(number);
    rolledBack.remove(number);
  }

  void commit(Entry log) {
    if (!committed.startsWith(log)) {
      world.check(log.startsWith(committed), "a committed entry was lost", committed.position());
      while (committed.position().index() < log.position().index()) {
        committed = log.upTo(committed.position().index() + 1);
        committed.apply();
      }
    }
  }

  <R> byte[] apply(Request<R> request, long millis) {
    R reply =
        switch (request) {
          case Query<R> query -> state.read(query);
          case Command<R> command -> state.apply(command, CatalogTime.exactly(millis));
        };
    if (request instanceof Command<R> command) {
      observer.applied(command, Objects.requireNonNull(reply));
    }
    if (request instanceof JobCommand.TakeOver && reply instanceof List<?> jobs) {
      jobs.forEach(job -> ambush.takenOver(((Job) job).id()));
    }
    return RequestCodec.encodeReply(request, reply);
  }

  void reloadFromSnapshot() {
    world.count("election");
    try {
      ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
      state.image().writeTo(snapshot);
      state =
          new CatalogState(CatalogImage.readFrom(new ByteArrayInputStream(snapshot.toByteArray())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void start(int number, Folder folder) {
    Node node = new Node(world, network, "catalog" + number, Optional.empty());
    members.put(number, new Member(world, this, number, node, folder));
  }
}
