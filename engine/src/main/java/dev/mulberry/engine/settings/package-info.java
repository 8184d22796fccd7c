/** The limits of an engine and the parameters of its quota policy. */
package dev.mulberry.engine.settings;
