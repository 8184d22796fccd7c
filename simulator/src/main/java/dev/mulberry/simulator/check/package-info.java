/**
 * Safety checkers. They see every event that any replica applies and everything that any client receives, at the moment
 * it happens, and keep their own model instead of calling the engine's logic.
 */
package dev.mulberry.simulator.check;
