package dev.mulberry.engine;

/** A venue under rules version 5, which a cluster runs until its last site has left release 0.6.0. */
abstract class Rules5Fixture extends ThreeSiteFixture {
    Rules5Fixture() {
        super(new TestVenue(/* rulesVersion= */ 5));
    }
}
