/** The values of the audit, as they are stored and sent. */
@NullMarked
package io.stowage.catalog.auditrecord;

import org.jspecify.annotations.NullMarked;
