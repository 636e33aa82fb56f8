package org.seqshard.common.api;

/**
 * A template that a node has kept from an earlier load.
 *
 * @param template its name, as in {@link TemplateReceipt}
 * @param purged as there
 * @param bytes the size of its file, which is a little more than that of its words
 */
public record KeptTemplate(String template, long purged, long bytes) {}
