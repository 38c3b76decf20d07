/** What the catalog answers. */
@NullMarked
package io.stowage.catalog.reply;

import org.jspecify.annotations.NullMarked;
