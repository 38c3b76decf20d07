package io.stowage.catalog.server;

import io.stowage.catalog.access.GrantedLocation;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.protocol.security.CredentialKey;
import io.stowage.protocol.wire.ExternalProto;
import java.util.List;
import java.util.Map;

/**
 * Encrypts a location's options before they enter the log, and decrypts them for a client. So the
 * state machine, its snapshots and backups have one option, {@code encrypted}, in place of them
 * all.
 */
public record LocationEncryption(CredentialKey key) {
  private static final String ENCRYPTED = "encrypted";
  private static final ProtoCodec<Location, ExternalProto.Location> CODEC =
      new ProtoCodec<>(Location.class, ExternalProto.Location.getDefaultInstance());

  @SuppressWarnings("unchecked") // It is the same kind of command.
  <R> CatalogCommand<R> encryptIn(CatalogCommand<R> command) {
    if (command instanceof JobCatalogCommand.RunAccessCommand run
        && run.accessCommand()
            instanceof AccessCommand.CreateLocation(Location plain, boolean replace)) {
      return (CatalogCommand<R>)
          new JobCatalogCommand.RunAccessCommand(
              run.submission(), new AccessCommand.CreateLocation(encrypt(plain), replace));
    }
    return command;
  }

  @SuppressWarnings("unchecked") // It is the same kind of list.
  <R> R decryptIn(R reply) {
    return reply instanceof List<?> list
            && !list.isEmpty()
            && list.getFirst() instanceof UsableLocation
        ? (R) list.stream().map(each -> decrypt((UsableLocation) each)).toList()
        : reply;
  }

  Location encrypt(Location plain) {
    return plain.options().isEmpty()
        ? plain
        : new Location(
            plain.name(),
            plain.url(),
            Map.of(ENCRYPTED, key.encrypt(CODEC.encode(plain), plain.name())));
  }

  /** Whether a stored location's options were encrypted with this key, or with none. */
  public boolean canDecrypt(Location stored) {
    return stored.option(ENCRYPTED).stream()
        .allMatch(text -> key.decrypt(text, stored.name()).isPresent());
  }

  private UsableLocation decrypt(UsableLocation usable) {
    GrantedLocation stored = usable.granted();
    return new UsableLocation(
        new GrantedLocation(decrypt(stored.location()), stored.readers(), stored.writers()),
        usable.readable(),
        usable.writable());
  }

  private Location decrypt(Location stored) {
    return stored
        .option(ENCRYPTED)
        .map(
            text ->
                CODEC.decode(
                    key.decrypt(text, stored.name()).orElseThrow(() -> unreadable(stored))))
        .orElse(stored);
  }

  private static StowageException unreadable(Location location) {
    return new StowageException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the options of %s were encrypted with other secrets than this catalog member has; give every member the cluster's file, or use CREATE OR REPLACE LOCATION"
            .formatted(location));
  }
}
