package io.stowage.coordinator.maintenance;

import com.google.common.collect.Streams;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.SchemaListing;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.SchemaObject;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.coordinator.statement.PlanningSnapshot;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.View;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Instant;
import java.util.List;

/**
 * Binds every view's text again after a migration. A new release may give a function another type,
 * and readers always get that, so the view must be listed with it. Several coordinators may do this
 * at once, and one that is killed leaves it to the next that starts.
 */
public record ViewRebinder(Catalog catalog) {
  private static final System.Logger LOGGER = System.getLogger(ViewRebinder.class.getName());

  /** Throws if the catalog is out of reach, and may then be called again. */
  public void run() {
    boolean changedMeanwhile = catalog.call(new CatalogQuery.HasUnboundViews());
    while (changedMeanwhile) {
      changedMeanwhile = false;
      ClusterTopology topology = catalog.topology();
      for (SchemaObject listed : SchemaListing.read(catalog).views()) {
        changedMeanwhile |= !rebind(listed.view().orElseThrow(), topology);
      }
      if (!changedMeanwhile) {
        catalog.call(new MembershipCatalogCommand.FinishRebinding());
      }
    }
  }

  /** Returns false if a user has changed the view since it was listed. */
  private boolean rebind(View view, ClusterTopology topology) {
    List<Field> fields = fieldsAsRead(view, topology);
    return fields.equals(view.fields())
        || catalog.call(
            new MembershipCatalogCommand.RetypeView(view.name(), view.version(), fields));
  }

  /** A view that no longer binds stays as it is. Its readers get the error. */
  private List<Field> fieldsAsRead(View view, ClusterTopology topology) {
    try {
      var query =
          (SqlStatement.Planned)
              StatementParser.parseOne("TABLE " + SqlIdentifiers.quoteTable(view.name()));
      PlanningSnapshot snapshot =
          PlanningSnapshot.read(
              query,
              UserIdentity.ADMIN,
              NameResolution.PUBLIC,
              Instant.now(),
              catalog,
              _ -> topology);
      List<Field> read = ((ResultSink) snapshot.binder().bind(query).root().operator()).fields();
      return read.size() == view.fields().size()
          ? Streams.zip(
                  view.fields().stream(),
                  read.stream(),
                  (old, now) -> new Field(old.name(), now.type()))
              .toList()
          : view.fields();
    } catch (RuntimeException | StackOverflowError e) {
      if (e instanceof StowageException own && own.state().leavesOutcomeUnknown()) {
        throw own;
      }
      LOGGER.log(
          System.Logger.Level.WARNING,
          "view \"%s\" does not bind in this release; read it to see why, and replace it"
              .formatted(view.name()));
      return view.fields();
    }
  }
}
