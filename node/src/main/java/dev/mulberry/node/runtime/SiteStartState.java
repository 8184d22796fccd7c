package dev.mulberry.node.runtime;

/** What is known about the current start of this node's site. It only advances, in the order of declaration. */
public enum SiteStartState {
    UNRECORDED,

    /** Another site has recorded a start that this site's disks lack. */
    ROLLED_BACK,

    /** The other sites have recorded this start, so they would detect a return to any earlier disks. */
    RECORDED
}
