package io.stowage.catalog.request;

import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.SessionScope;

/** Changes the record of one of the user's nights, or the branch of her session. */
public record NightCommand(UserIdentity user, SessionScope scope, NightCall call)
    implements CatalogCommand<NightReply> {}
