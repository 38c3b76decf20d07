package io.stowage.catalog.reply;

import io.stowage.model.layout.RoutingPoint;
import java.util.List;

/**
 * A range table that should get more partitions.
 *
 * @param boundsToAdopt those that it needs to stay co-located with a table that has grown already.
 *     A list of all such tables has none, since it would repeat them for each.
 */
public record OvergrownTable(String table, List<RoutingPoint> boundsToAdopt) {}
