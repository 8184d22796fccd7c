package dev.mulberry.node.runtime;

/** A part of the control loop that receives the messages of one SBE schema. */
public interface LoopService extends Loop {
    int getSchemaId();
}
