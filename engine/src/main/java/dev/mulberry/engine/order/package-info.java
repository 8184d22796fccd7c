/**
 * Executes orders: fills them from the local share, keeps them waiting for quota, and tries them again when their book
 * changes.
 */
package dev.mulberry.engine.order;
